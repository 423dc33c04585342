# After deploy/release: docker build -t tern dist/image
# The program needs nothing of the base but its certificate authorities, and those only for buckets and brokers.
ARG BASE=gcr.io/distroless/static-debian12:nonroot
FROM $BASE
ARG TARGETARCH
COPY $TARGETARCH/tern /usr/bin/tern
COPY --chown=65532:65532 empty/ /var/lib/
ENV PATH=/usr/bin
USER 65532:65532
WORKDIR /var/lib/tern
ENTRYPOINT ["/usr/bin/tern"]
CMD ["help"]

# Builds the image with buildah, and runs a cluster and the main job from it, as its user and in its files.
# The base is scratch, since this machine reaches no registry.

export BUILDAH_ISOLATION=chroot
buildah() { command buildah --storage-driver vfs --root /tmp/containers "$@"; }
buildah build --build-arg BASE=scratch --tag tern /kit/dist/image
container=$(buildah from --pull-never tern)
buildah inspect --type image tern | jq .OCIv1.config >config.json
files=$(buildah mount "$container")
[ "$(du -sm "$files" | cut -f1)" -lt 100 ] || fail "the image has over 100 MiB"

tern() { buildah run "$container" -- "$(jq -r '.Entrypoint[]' config.json)" "$@"; }
check_version
tern up >up.log 2>&1 &
await grep 'Tern is serving' up.log
main_job --cluster tern-data
[ "$(stat -c %u "$files/var/lib/tern/tern-data/store-1")" = 65532 ] || fail "the nodes do not run as the image's user"

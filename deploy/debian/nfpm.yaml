# deploy/release runs nfpm on this, in a folder that has the files below.
name: tern
arch: ${ARCH}
version: ${VERSION}
version_schema: none
section: database
maintainer: The Tern Tables maintainers
homepage: https://github.com/terntables/tern
license: Apache-2.0
description: |
  Tern Tables, a distributed sorted table store with Bigtable's API
  One program is the master, the storage node, the table server and the client.
depends: [passwd]
recommends: [ca-certificates, curl]
contents:
  - {src: tern, dst: /usr/bin/tern}
  - {src: tern@.service, dst: /usr/lib/systemd/system/tern@.service}
  - {src: tern.env, dst: /usr/share/tern/tern.env} # No conffile, which a purge would delete and dpkg would offer to replace.
  - {src: alerts.yml, dst: /usr/share/tern/alerts.yml}
  - {src: dashboard.json, dst: /usr/share/tern/dashboard.json}
  - {src: LICENSE, dst: /usr/share/doc/tern/copyright}
  - {src: CHANGELOG.md, dst: /usr/share/doc/tern/CHANGELOG.md}
scripts:
  postinstall: postinst
  preremove: prerm
  postremove: postrm

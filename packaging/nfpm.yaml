name: depotfs
arch: ${ARCHITECTURE}
version: ${VERSION}
section: net
maintainer: depotfs maintainers
homepage: https://github.com/suvela/depotfs
license: Apache-2.0
description: Network file layer that keeps large files on leased storage
depends: [adduser]
recommends: [fuse3]
contents:
  - {src: dist/stage/depotfs, dst: /usr/bin/depotfs}
  - {src: packaging/depotfs@.service, dst: /usr/lib/systemd/system/depotfs@.service}
  - {src: packaging/depotfs-subscribe@.service, dst: /usr/lib/systemd/user/depotfs-subscribe@.service}
  - {src: packaging/node.env, dst: /etc/depotfs/depot.env, type: config|noreplace, file_info: {mode: 0600}}
  - {src: packaging/node.env, dst: /etc/depotfs/manager.env, type: config|noreplace, file_info: {mode: 0600}}
  - {src: packaging/alerts.yml, dst: /usr/share/depotfs/alerts.yml}
  - {src: dist/stage/completions/depotfs.bash, dst: /usr/share/bash-completion/completions/depotfs}
  - {src: dist/stage/completions/depotfs.fish, dst: /usr/share/fish/vendor_completions.d/depotfs.fish}
  - {src: dist/stage/completions/depotfs.zsh, dst: /usr/share/zsh/vendor-completions/_depotfs}
  - {src: LICENSE, dst: /usr/share/doc/depotfs/copyright}
  - {src: CHANGELOG.md, dst: /usr/share/doc/depotfs/CHANGELOG.md}
  - {src: docs/, dst: /usr/share/doc/depotfs/docs}
scripts:
  postinstall: packaging/postinst
  preremove: packaging/prerm

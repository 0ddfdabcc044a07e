# docs/run/packages.md says how to use this. Every time stamp is the commit's, so that two builds of it are identical.
version: 2
project_name: megablock

before:
  hooks: [deploy/evm-sources bin/evm-sources]

builds:
  - &program
    main: ./cmd/megablock
    env: [CGO_ENABLED=0]
    targets: [linux_amd64_v1, linux_arm64]
    flags: [-trimpath, -buildvcs=true]
    ldflags: [-s]
    mod_timestamp: "{{ .CommitTimestamp }}"
  - { <<: *program, id: evm, dir: evm, main: ./cmd/megablock-evm, binary: megablock-evm }

archives:
  - ids: [megablock] # Programs come in the order in which their builds end, which varies, so the other is added as a file.
    builds_info: &stamped { owner: root, group: root, mode: 0755, mtime: "{{ .CommitDate }}" }
    files:
      - { src: "dist/evm_{{ .Os }}_{{ .Arch }}*/megablock-evm", strip_parent: true, info: *stamped }
      - { src: README.md, info: &text { <<: *stamped, mode: 0644 } }
      - { src: CHANGELOG.md, info: *text }
      - { src: deploy/megablock.service, info: *text }
      - { src: deploy/alerts.yml, info: *text }
      - { src: deploy/dashboard.json, info: *text }
      - { src: deploy/prometheus.yml, info: *text }
      - { src: bin/evm-sources/*, dst: evm, strip_parent: true, info: *text }

nfpms:
  - formats: [deb]
    maintainer: The Megablock maintainers
    description: A validator node that commits bundles across applications atomically.
    section: net
    dependencies: [passwd]
    mtime: "{{ .CommitDate }}"
    contents:
      - { src: deploy/megablock.service, dst: /usr/lib/systemd/system/megablock.service, file_info: *text }
      - { src: CHANGELOG.md, dst: /usr/share/doc/megablock/CHANGELOG.md, file_info: *text }
      - { src: deploy/alerts.yml, dst: /usr/share/megablock/alerts.yml, file_info: *text }
      - { src: deploy/dashboard.json, dst: /usr/share/megablock/dashboard.json, file_info: *text }
      - { src: deploy/prometheus.yml, dst: /usr/share/megablock/prometheus.yml, file_info: *text }
      - { src: bin/evm-sources/*, dst: /usr/share/doc/megablock/evm/, file_info: *text }
    scripts:
      postinstall: deploy/debian/postinst

snapshot:
  version_template: "{{ .Version }}+git{{ .CommitTimestamp }}.{{ .ShortCommit }}"
changelog:
  disable: true # CHANGELOG.md is written for users
release:
  disable: true # nothing is uploaded

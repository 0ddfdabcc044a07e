# Generated code is committed beside its source. `.ci/run generate` refreshes it.
version: v2
plugins:
  - local: protoc-gen-go
    out: proto
    opt: paths=source_relative
  - local: protoc-gen-connect-go
    out: proto
    opt: paths=source_relative
    types:
      - megablock.api.v1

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
  - local: protoc-gen-connect-openapi
    out: internal/api/openapi
    strategy: all
    opt: [format=json, path=openapi.json, base=internal/api/openapi/base.yaml, services=megablock.api.v1.NodeService, trim-unused-types, short-operation-ids, short-service-tags]

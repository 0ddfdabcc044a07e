openapi: 3.1.0
info:
  title: Megablock node
  version: v1
  description: >-
    The unary calls of megablock.api.v1.NodeService as JSON. A reply is only the node's word
    until its proof has been verified from the genesis, which is at /genesis.json.
security:
  - {}
  - token: []
components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: A member's token, on a node that serves only members.

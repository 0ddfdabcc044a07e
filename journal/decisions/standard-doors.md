# Standard doors and packages

**Problem.** `grpcurl` needed the schema's files, Kubernetes' gRPC probes failed, no page on another origin could call a node, a new client had to get the genesis by mail, and there was nothing to install.

**Health and reflection** are Connect's own libraries, behind the same gate as every call. Reflection is a duplex stream, which the library would read without bounds, so an interceptor reads each message through the gate and charges it.
The health service's `Watch` is not mounted: it would be a stream that strangers hold for ever, and probes use `Check`.

**Origins are off by default.** Allowing any was the other option, since replies are public and nothing uses cookies. But many nodes are protected only by a firewall, and any page that an employee opened could then read through it.
Stored Basic credentials are never allowed across origins. A preflight carries no credential, so it takes a health check's place. `dev` and `testnet` hold demonstration money, and list `localhost`.
An origin with a last slash or the scheme's own port never matches what a browser sends, so the configuration refuses it.

**The OpenAPI document** is generated from the protobuf files, and not from descriptors at run time, which have lost their comments.

**The Debian package** never starts the service, against Debian's habit: a start before the real genesis is in place would begin a chain of one validator, and a restart by unattended upgrades could stop a third at once.

**The compose file** uses the host's network, since metrics are served on loopback only. That also keeps the demonstration money off other interfaces.

**CometBFT's RPC is a gateway, and no part of the node.** A Cosmos transaction needs an envelope, which somebody must sign and pay for. In the node that would be the validator's key, paying for any stranger.
The gateway is a client with a key of its owner's choice. It keeps results in memory: an index by the inner hash would cost every node a write for each transaction, for the sake of one poll.
An unknown hash is an error and never "not found", which a wallet could take for leave to pay again.

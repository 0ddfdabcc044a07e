# A client without CometBFT, and one set of forgeries for two clients

**The problem.** `go list -deps ./client` had 26 foreign modules, with 32 packages of CometBFT and 64 of gRPC. Certificates were checked with CometBFT's types,
and one rule about legs came with the application protocol. The TypeScript client's forgeries were a hand-made copy of the Go client's.

| Option | Verdict |
|---|---|
| Import only CometBFT's generated protobuf and Merkle packages | The module, and so its requirements, would stay in an author's `go.mod`. |
| Generate the messages here | Unknown fields, long varints and repeated fields would need a second pass to refuse. |
| Read the signed header strictly, by `docs/reference/encoding.md` | Chosen. Nodes use it too, so there is one rule. The client has 15 foreign modules, and neither CometBFT nor gRPC. |

The engine decodes what this reader has accepted, so the two must agree. A test flips every bit of a signed header and compares the verdicts, and a fuzz test goes on from there.
`trial`'s checker still uses CometBFT's own `VerifyCommit`.

## Forgeries

Recorded replies would have fitted only the requests of the client that they were recorded for. So the Go tests start Node, and have the TypeScript client ask the very same liars.
That found two that it let pass, neither of which gave a wrong answer:

- It did not check the signature of a precommit for nil.
- It took a megablock in pages of any size, so a liar could drip one.

Lies about timing and resources, such as a node that never reads its socket, are still told only to the Go client.

# Proxies, balancers and slow starts

A model, as tester, ran ee4f8228 behind the things that a real deployment has, and found eight bugs. None loses data. Each is of a kind, and the fix is for the kind.

| What happened | Cause | Fix | Test |
|---|---|---|---|
| `index` stood for good when the first of two database hosts was silent. | One deadline covered the list of hosts. | Each host gets 5 s, unless the URL has a `connect_timeout`. | `TestASilentDatabaseHostDoesNotKeepTheNextFromBeingTried` |
| A client stayed with a follower that its balancer had dropped. | Balancers leave open connections alone, and the client took one address for one node. | A node that has sent a connection's calls elsewhere for a second retires it with a GOAWAY. | `TestANodeThatKeepsSendingCallsElsewhereHasTheClientConnectAnew` |
| Behind nginx, eight streams left the Go client no connection. | Each stream kept a retired connection open, and those counted toward the bound of eight. | Each open stream raises the bound by one. | `TestStreamsOnRetiredConnectionsLeaveRoomForOtherCalls` |
| With a dead first name server, a node never reached its application. | The 5 s for a dial included a lookup that takes 5 s. The Go client had the same limit. | A dial of a name gets 30 s more. | `TestOnlyANameIsGivenTimeForASecondNameServer` |
| An ABCI application that loaded for over ten minutes was ended, and began again. | A fixed deadline on work that grows with the state. | The adapter waits while the process lives, and says so in its log every minute. | `TestAnApplicationMayTakeAsLongToListenAsItLives` |
| Of 1,000 simultaneous rejections, over half were answered "unknown" by `comet-rpc`. | Each read and verified the whole burst's history by itself. | All searches share one reader and its recent pages. | `TestABurstOfSearchesReadsEachPageOnce` |
| Under the systemd unit, a start after a move wrote all data again. | The unit's filter lacked `mincore`, and a fallback hid the refusal. | The unit allows it. A test compares the calls in our source with the filter; it does not see those of libraries. | `TestTheUnitAllowsEverySystemCallThatTheNodeMakes` |
| A follower with a read-only home exited, and advised emptying `data/`. | It notes in its home whether the network is open, and every failure got the same advice. | It goes on without the note, unless an old one says that the network is open. No node advises deleting anything when it merely may not write. | `TestANodeThatMayNotWriteAFileIsNotAdvisedToEmptyItsData` |

## Choices

- **The node retires the connection, not the client.** That mends Go, TypeScript and any gRPC client at once. Retiring it whenever `/readyz` fails would be simpler, but one application that is down fails that on every node, and all clients would then keep reconnecting.
- **Streams stay on their retired connections.** Moving them needs to see the GOAWAY, which Go's transport does not show. Only the client's user opens streams, so a faulty node cannot raise the bound.
- **An address without a name keeps 5 s.** TCP doubles its waits, so a long dial notices a returning peer up to 16 s late.
- **The note stays in the home.** In `data/` it would be lost by the very remedy that operators are given most often.

`status` still says only that a loading ABCI application is down. Its log has the reason.

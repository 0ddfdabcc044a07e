# Tests that could fail by chance, or pass without running

**Found by** a model-run test of the checks at 5083a1bd. None failed in its 38,000 runs, so most causes below were read and not seen.

| Find | Cause | Fix |
|---|---|---|
| checks-1 | With `-long`, the flood of every topic awaited a reply on a topic that it never sent. | It sends that too. CI still stages only three of the floods. |
| checks-2 | Two guides fetched packages within their four minutes, by version ranges. | The guide names the lock file's versions, and CI fills the caches first and prefers them. |
| checks-3, K119 | On a starved core the node took over a second to reset a stream, and dropped the test's connection. | The two tests of memory give the server a long wait for resets. Every call must still be answered, and the rule keeps its own test. That changes their timing, and did not mend the node. [That came later](../api/starved-node-dropped-a-connection.md). |
| | `TestHoldingsOfFullLanesCostACutLittle` measures a thread's time, which grows with the machine's load. | It collects garbage first, and CI runs it where the machine is quiet. Its one sample and its limit stay. |
| checks-4 | Go's race detector can crash when timers of one fake clock are due at once on two threads. | The lanes' timers of zero last a nanosecond. Those of the survey in catch-up and of the client's session stay: a nanosecond in the first broke a test's exact time. |
| checks-5 | `go test -short` takes ten minutes on two cores. | The README says so. |
| checks-6, K122 | A tool that could not be installed only warned. A skipped subtest counted as passed. Two tests skipped if the product swallowed a failed sync. | The run fails without a tool, its summary lists skipped subtests, and those two tests fail. |

`TestTheClientPaysOnceAndReadsTrulyAmongLiars` then failed once in a race stage: a liar got three calls without its token, before any client had sent it a read.
Its clients know those URLs only with a token, so the caller was probably another process, which still knew the port. That is inferred. The liars now listen on reserved ports, and the failure names the caller.

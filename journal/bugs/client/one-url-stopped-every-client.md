# One operator's malformed URL kept every client from starting

Found by model-run tests of the clients and of consensus at 5083a1bd (clients-2, consensus-7).

After `amend --force move NAME MESH localhost:PORT`, every command and Go client that had saved that link failed at its start, and so never heard of the charter that mended it.

`client.New` treated a URL from the charter like one from its caller. `EndpointsOf` now leaves out what is no URL, for the library and the commands alike, and a running client stays at such a validator's earlier URL. It costs nothing.

Test: `TestOneOperatorsURLKeepsNoClientFromStarting`, which failed before the change.

# Every file of a home, and every disk in turn

A model ran these on four crowded cores.

`TestNoFileOfAHomeCostsAKeyOrAReceipt` stops or kills a node, and deletes, empties, cuts, flips or rolls back one file. The node must then serve all that it did, or say why not and do so once the file is back.

| Run | Result |
|---|---|
| `go test ./e2e/disk -run NoFileOfAHome -timeout 0 -mishaps 1000 -mishap-seed 3`, at c46a0e26 | All 258 mishaps passed: 130 on a validator, and 128 on an archive |
| Seed 2, at 35f00689 | 603 mishaps without a failure. It was stopped after 25 minutes, since the test then took each batch file for a sort of its own. |
| `go test ./e2e/history -run EveryReceiptStays -operator-seed 7`, just before c5eb70d1 | Passed |
| Seed 1101, at 9270abea, with the inventory of files | All 279 mishaps passed |
| `-operator-seed 1102 -rounds 6`, at 9270abea | Passed |

At 9270abea the scripts of storage-1 to 10, operator-1, 2, 4 and 7, and outside-10 each ran once, and none showed its bug.

It found no fault of the product. Its own first form left a damaged key readable by others, which the node rightly refused.

It has two nodes and applications on the kit. It leaves out ABCI applications, passes, waiting keys, and two mishaps at once.

# Commands said "never" of payments that had applied, or could

Found by model-run tests of the clients and of the rules at 5083a1bd (clients-8, clients-9, rules-2), and by a reading of their causes (the repeated `tx --reference`).

`receipt` exited with 1 for an applied payment if its output could not be written, or a flag was mistyped. `send` exited with 1 for a file that came early or met a suspended application, and anyone could then send it from the public history.
`tx --reference`, repeated after it had paid, exited with 1 as a duplicate, and also while the nodes were down.

Status 1 was the default for every error that nobody had marked as doubt, and it judged one signing, where a reference or a file outlives that.

For a command that looks a payment up, or has a reference or a file, only evidence now gives 1: the verified receipt that used the reference, or for an ID its receipt or lapse.
Any other receipt leads to a lookup of the reference. The network's failures give 3, and all others 64, so that a script that repeats on 3 does not loop on a typing error.
A repeat of an applied payment exits with 0, but only if its legs, actors and memo are the same. It costs a duplicate two more round trips.

A file whose time is over stays at 3. That its reference is unused is only the nodes' unsigned word, and to prepare it again with that reference is safe anyway.
What an ABCI application has run and rejected gives 3 too: a wrong sequence can become right, and the bytes are public (outside-14). So does what it has screened out: a model-run test at 9270abea (jetty-5) had such bytes applied later, under a ProcessProposal that checks sequences. `e2e/abci` now wants that status. Such bytes that ordering has rejected are public too: `TestOrderingsRejectionOfABCIBytesIsNoNever`.

A reading of that fix found one more: `tx` gave 1 for such bytes when its last signing had lapsed, although every node that had seen them could wrap them anew. That gives 3 now: `TestALapseOfABCIBytesIsNoNever`, which judges the error alone.
`receipt` still gives 1 for a lapsed ID, which is true of that signing. An ID is a hash, and no height has the bytes behind it, so nothing tells whether they had a reference or a sequence. Its advice now says to keep either.

Tests: `TestARepeatedPaymentHasTheStatusOfTheFirst`, `TestNoMishapSaysNeverOfAPaymentThatHasApplied`, `TestAnABCIApplicationsRejectionIsNoNever` and `TestAFileThatIsSentEarlyStaysInDoubt`.
`TestNoCommandSaysNeverOfAPaymentThatCanApply` puts seven stories through eleven mishaps on an amended chain. The harness's `Verdicts` then sends all that was signed or sealed, and holds each status against the chain.

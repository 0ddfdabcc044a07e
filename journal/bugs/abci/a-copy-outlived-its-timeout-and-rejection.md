# A stranger applied a Cosmos transaction after its timeout and its rejection

**Found by** a model that read the adapter, and another that showed it on real processes (K16, and K15).

**How it showed.** A payment was sent before its sequence was due, and rejected. Over 60 heights after its signed `timeoutHeight` a stranger sent the same bytes, and it applied. `comet-rpc` had just refused them for that timeout.

**Cause.** Only the gateway compared the timeout with the network's height. The application counts its own blocks, which are far fewer. And nothing remembered a rejection that had spent no sequence.

**Fix.** From charter format 5 on, the adapter screens out a Cosmos SDK transaction that was ordered after its timeout, or whose body, fee and signatures it has rejected before, or that repeats one of its own block.
The node tells it the format in a new field, which only `singles_only` applications get. The rejections are in the journal, where they outlive their blocks, and at the end of each export.

[The earlier entry](gateway-kept-a-rejection.md) declined such a table, because it grows and refuses the owner's own retry. Both are true. But each entry is paid for by a transaction, and the owner can sign again with another memo, where a payer who was told "rejected" had no remedy.

| Also considered | Why not |
|---|---|
| Go by the application's rules | That number belongs to the operator's program, and names its upgrades. |
| Check the timeout at ordering | The node would have to know Cosmos. |
| Hash the transaction's bytes | The SDK takes the last of a repeated field, so a stranger could put another in front. |
| Hash only what is signed | A stranger could then have a payment that he can predict rejected beforehand, with a false signature. |
| Remember every kind of transaction | A command without a nonce, as kvstore has them, could never be given again after one failure. |
| Put the table under the root | The root would no longer be the app hash. A third of the power confirms each chunk of an export anyway, and validators compare the results. |
| Let only listed gateways send | It cannot be the default without a new setting in the charter. |

**Cost.** One parse, one hash and one read of the journal for each Cosmos transaction, which was not measured. About 90 bytes of disk for each that is rejected, for good. A program that signed `timeoutHeight` by the application's own block numbers must use the network's heights.

**What is left** concerns only transactions without a `timeoutHeight`. One whose envelope has lapsed, or was rejected at ordering, has never reached the adapter. And a signature in amino mode, or a multisig, also fits other bytes.
Transactions of other kinds, and networks under earlier formats, are as before.

**Tests.** `TestACosmosTransactionRunsOnlyUpToItsTimeoutHeight`, `TestARejectedCosmosTransactionNeverRunsAgain`, `TestARejectionCountsOnlyOnceItsBlockStands` and `TestAnExportHasAllRejectionsUpToItsHeight`.
`TestACosmosTransactionWhoseSignatureFitsOtherBytesStaysRejected` is marked.

# A third's return, read from 100 machines

**Problem.** On 100 machines the last of a returning third was back after 14 to 24 s, against goals of 5 and 10. The others' p99 rose from 1,200 to 1,700 ms meanwhile.

## What the logs showed

Seconds until a validator voted within two heights of the newest, as median, second slowest and slowest of 33:

| Run | After the pause | After the power cut |
|---|---|---|
| f65af9c1 on eight cores | 3.5, 7.5, 9.5 | 4.5, 20.5, 30 |
| c2e09d58 on four cores | 5.5, 11.5, 13.5 | 8.5, 14, 22.5 |

- **A jump read its whole window twice.** On four cores it took 2.1 s, and the executor's loading 1.5 s more. The node had held 375 of those 480 records all along.
- **The others were slow for just the 6 s in which the third fetched and did not vote.** The quorum then needs all 67. One peer merged all twelve applications' writes for a returner.
  Validator 90 lost 44% of its time to its host. Its applications' CPU doubled, 17 of its ledger's steps took over 128 ms, and it became starved. Heights took 0.7 s. The median peer's node was hardly busier.
- **After a power cut each copy leapt twice,** first to its node's old height. The two slowest machines leapt 45 and 53 times, while their nodes applied nine heights a second and waited for no peer.
- A profile of a rebooted node, on one machine, had a quarter of its CPU in filling the index of accounts' histories.

## The mends

1. A jump starts from the node's earlier state, and reads only the records that it missed.
2. A leap's pages go to many peers, and a slow or starved one declines the first four calls for each. If the root is then wrong, one peer is asked for all, so that it can be blamed.
3. A jump fetches 128 heights at once in place of 48, a placement is hashed without a copy, and the index rests while its node is behind.
4. A copy waits up to 5 s for a node that is behind, and then leaps from where it stands.

`return.json` without the wipe and after 35 s of warm-up, with one of four validators of three cores, on a busy machine. One run each, in seconds. The mends were not run apart.

| | The node's state: pause, power cut | Back with all applications |
|---|---|---|
| Before | 1.7, 2.6 | 5.5, 7 |
| 1 and 2 | 1.4, 2.0 | 2.5, 6 |
| 1 to 3 | 0.9, 1.4 | 3, 6 |
| All | 1.3, 1.3 | 2.5, 6.5. Seven copies of twelve leapt straight from where they stood. |

A wiped validator, in a like run with 1 to 3, was at the tip after 4.8 s and had all applications after 11.5. Importing three states of a million accounts took 6.6 s of that.
It then served all 2.3 million results of 550 heights. Its backfill made 12 heights a second.
`TestAReturningValidatorLeapsAndRegainsEveryReceipt`, with a kill for 7,200 nearly empty heights, was at the tip after 0.5 s and had all its 6,132 receipts after 65. So long an absence was not run under full load.

## The known issues

| Issue | Outcome |
|---|---|
| A link with a fifth to spare | Mended by constants: late batches are awaited for 16 s in place of 10, and for five times a spell of requests in place of two. It is back in 70 s. With 2.2 times the chain's bytes that costs 16 s in place of 12. |
| A late lane | A second wave of vain waits now ends the waiting, where 32 of them did. |
| Full cuts beside liars | **Open.** It takes 19 s, against 12.6. A short first page gave 16, and seeking all disputed batches at once 13 to 15: [the patch](quick-returns.patch). A peer has one batch on its way at a time, which alone makes 11 s. |
| An import waits two minutes | **Open.** Its third case shows the node the same replies as `TestALiarCannotKeepAnImportAheadOfCopiesThatAreLate`. One test demands a move within 90 s, and the other none for 110. Only seeking two heights at once could serve both needs. |
| A copy that is down outgrows the retention | **Open.** Only a quorum's word that it has saved the state could let the node prune, and those checkpoints were not built. |

## A new archive

It could not reach an old one at all, since listed followers dial only validators. A validator now lists its archives' heights for them, and passes their requests on. That needs no setting, and no port on the archive.
It passes on no request of a replay. The new archive would then start from height 1, and its claim would keep every validator from pruning until it had reached the tip.

## Wrong guess

That the backfill slowed the others. It ran for 10 s after their p99 had fallen to 600 ms.

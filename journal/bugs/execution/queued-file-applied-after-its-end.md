# A queued file of one leg applied after its end

**Found by** a model-run test of [the rule for overdue files](../consensus/expired-file-paid-while-the-time-was-late.md) (pendulum-3). 6fdf59ee has it too.

**How it showed.** The ledger hung on two validators of four, and a file with one leg was sent in time. It applied at a height dated 21 s after its `not_after`. A file with two legs expired.

**Cause.** A single is judged only as it is ordered. Copies run its segment from then on, and nothing takes it out of the queue.

**Fix.** Under format 3, one leg with times is ordered as a bundle, unless its application is `singles_only` (`Charter.RunsAsBundle`). A bundle runs before the height that settles it is decided, and ends at its `not_after`, which frees its reference.
A dry run already treated a single so. No encoding changes, nor a price, nor the verification of a receipt.

Four readers had told the two kinds apart by the number of legs:

| Reader | Now |
|---|---|
| The recall of a past cut | It goes by the record's placement. With only ordering changed, a restored state did not match its root. |
| `Charge` in Go and TypeScript | It asks the charter. Otherwise a file that had paid, and that a suspension then ended, was shown as free. |
| The checker of `trial` | It goes by where the transaction settled. Its load has no such file, so that is untried. |
| `audit/check.mjs` | Unchanged. It judges only what the audit has sent, which has no times. |

The other ways were argued, and not built:

| Way | Why not |
|---|---|
| The commands add a second leg | No call does nothing in every application. It costs more, and other signers' files stay as they were. |
| Ordering refuses it behind an old backlog | The hang may begin with this very transaction. |
| Ordering takes a late single out of its segment | The segment's digest, its leftover and the indexes of its receipts are fixed, and copies have run it. |

**Cost.** Such a file has a bundle's limits, but for the size of its call. It expires if [its call is slow](../../../docs/known-issues.md#work-is-refused-or-expires), takes its payer's room, and may be overtaken by what is ordered after it.
Its receipt is in the node's part, and a rejection for its purse has a bundle's words. Its leg sees the time of the height that runs it.
A model-run test of this fix filled a payer's room with bundles for a hung exchange, and had its files for the ledger refused (vernier-2). That is listed. The fix stays, since a late payment is worse.

**Tests.** `TestAFileOfOneLegThatHasWaitedPastItsEndExpires`, `TestOneLegWithTimesEndsAtItsNotAfterAndIsInNoSegment` and `TestAFileOfOneLegMayHavePaidBeforeASuspensionEndedIt` each failed without their part of the fix. `TestAFileOfOneLegEndsAsItsSingleWould` compares outcomes under both formats.
The finder's script, with a life of 12 s and a hang of 30 s, applied 18 s late before the fix and not at all after it. Four real nodes applied 347 such files through a hang, a kill and a wipe, about as fast as before. The simulation sends none.

## What no rule could end

**Before format 3** the single stays in its queue, since to end it changes a result that earlier releases compute and that old history must replay.

**In a `singles_only` application no node can bound the receipt's time.** Its copies cannot undo a call, so they may be given one only when it is certain to count. Only running it tells the result, and so the receipt comes after that point.
Take two runs that are alike until a copy has been handed the call, just in time. In one the copy has applied it and hangs before its answer, and in the other it hangs before it begins. The nodes see the same in both.
If they end the payment at its `not_after`, the first run has copies that hold a payment which never happened. If they wait, it applies late. To discard every such copy and replay its chain would be an undo, of unbounded length, which this argument leaves aside.
The call does see the time of its ordering, and nothing that was ordered later in its application runs before it.

## The second fix

Both cases stayed open for a release, since the search was for a way to end a queued single. But a node need not accept a deadline that it cannot keep.
`Charter.CheckTimes` names the two cases, and the door, both clients and `--prepare` refuse them under every format. Format 4 rejects them at ordering.

Under formats 2 and 3 ordering must stay as it was, so a faulty validator could still have put such a file into its own lane. Voters now treat its batch as they do one with an overdue file, and vote for no cut that has it until it has expired.
That changes votes and no result. It costs those networks one look at each transaction of a proposal, which format 4 spares.

`TestASingleThatHasWaitedPastItsEndDoesNotApply` has a faulty validator admit the file under all three formats.

# After a leap, an account's history began at the leap

**How it showed.** A validator that had leapt to height 711 answered `GetHistory`, newest first, with `done` at that height, and left out 700 heights of payments that it was about to fetch.
The reply had `oldest_height`, but a subscription from the beginning does not show that, and neither does the TypeScript client's `reference`, which would have said that a payment was never made. A client does not ask a second node after an answer.

**Found by.** `TestNoReceiptIsLostByFaultsDuringAReturn`, at its first run.

**Cause.** "The oldest height that the node keeps" was written for pruning, where it is much the same on all nodes and only rises. After a jump it is the tip. With the leap, that follows any absence of a few seconds.

**Fix.** While a backfill is open, a page that would start or end with the oldest height is refused as `HEIGHT_NOT_REACHED`, or is not `done` if it has entries. The client then asks another node, or waits. `PRUNED` would have ended a subscription to one node.

**Two of its kind.** `Megablocks` and `Subscribe` on a single node ended with `PRUNED` if they stood in the gap, so a member's reader died at each restart of its own node. A height that the backfill seeks is now `HEIGHT_NOT_REACHED`. Receipts still read as pruned, as promised.
And a start believed every file of the index. One from before `recover-signer --void-above` hid the payments of the new heights, and those that a power loss had emptied were found one by one, five seconds apart. It now drops those beyond history, and those of a wrong size.

**Tests.** That one, `TestAHistoryHasNoBeginningOnANodeThatStillFetchesItsPast` and `TestAStartKeepsOnlyFilesThatAreWholeAndOfItsOwnHistory`.

**One liar could prolong that for good** (K78), by listing a gap and never serving it. Now a peer that has failed for five minutes without a break puts off no read, like one that is out of reach. The reply then has `oldest_height`.
The backfill still asks it, and `status --wait` still waits. `TestOneLiarCannotKeepAHistoryFromHavingABeginning` shows it.

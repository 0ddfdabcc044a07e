# While rounds kept failing, one faulty proposer could fill every validator's disk

**How it showed.** A faulty validator that reports nothing can keep a disagreement a [split](../execution/split-without-an-alarm.md), and if its vote is needed that halts the chain. So does its voting nil beside an outage.
At each of its turns it named new cuts, and every validator wrote them to its log.

**Found by.** The record does not say who found it; it is what the fix for [a dispute](../execution/dispute-filled-the-disk.md) left open.

**Cause.** Only a new height prunes the log. [The rule for a dispute](../execution/dispute-filled-the-disk.md) will not do, since [one liar can stage a split](../execution/false-split.md), and could then keep a validator from voting.

**Fix.** The lanes count what they write for each proposer until the next height. From 128 MiB on a voter fetches nothing more for that proposer, unless it offers the valid block. What is under way is finished, which is three cuts and their transcripts at most.
Nothing is deleted sooner than before, so whatever a vote, a lock or a decision needs is still there.

Honest proposers could use up their allowances too, with transcripts. So each counts what it has named, and from half on proposes megablocks with neither a cut nor a transcript, which nobody refuses.
One that has restarted may have counted less than its voters, but the one that has run longest has not.

At first a proposer counted each batch once. But a voter that fetches a run's new tip is sent older batches too, and writes those again if its cache has lost them. With a faulty lane that grew by one batch at each turn, and a faulty
proposer that emptied the cache in between, a voter counted 28 MB where the proposer counted 7. In a long enough height it would have refused proposers that never became frugal, even after the cause had gone.
So a cut counts each time that it is named: `TestAProposerCountsACutEachTimeThatItNamesIt`.

**Tests.** `TestALongSplitStoresNoCutOfItsLaterRounds` replaces the marked test of that name, whose cuts had a few hundred bytes and came from an honest executor. It has full cuts, in proposals and in both kinds of notice.
`TestASpentAllowanceKeepsNoHeightFromBeingDecided`, `TestAFrugalProposerRunsNoBundle` and `TestWhatIsWrittenForAProposerIsCountedOnceEvenIfItsCutFails` have the rest. The attack has not been run with real processes.

**Cost.** A proposer that has named 64 MiB at one height, repeats included, orders nothing and runs no bundle until that is decided. So during a long split an empty height may commit, which renews the allowances and also lets the log be pruned.
A node's restart renews them too.

**Tried in vain.** Counting in the executor, from the batches that the lanes return. A batch is written as soon as it is verified, so a cut whose last batch is withheld would have cost nothing.

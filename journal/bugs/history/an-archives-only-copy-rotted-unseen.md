# A changed bit in an archive went unseen until every other copy was pruned

**Found by.** It was left open by an earlier fix (K11), and a model showed it with real processes at 4d36357a.

**How it showed.** One bit changed in an older file of an archive's batches. The archive restarted and stayed `live`, the validator deleted its copy, and the block was then `INTERNAL` for good.

**Cause.** A scrub ran only after a start that found a log cut or missing. Otherwise damage showed only when somebody read it.

**Fix.** An archive runs two patrols for as long as it runs. One reads all its history, and saves its place. The other reads the heights that its peers still hold, oldest first, going by the median of what they say.
Each makes up to 16 passes in the time that the chain took to make its heights, and rests 31 times as long as it works.
A lost batch or transcript is fetched again, from a validator or through one from another archive. Damage to the database cannot be mended in place. It is logged and counted, and the archive claims those heights, so validators keep them.
A patrol's finding does not stop the node, as a client's read of a damaged table does, since the rest of the store may be the only copy.

**Options.** The archive could claim each height until it has read it back. Done soon after the write, that reads the page cache, and shows nothing. Done shortly before validators prune, it makes every absence of the archive
stop their pruning at once, where now the whole retention is slack. And neither finds what changes afterwards. A check of the log's files, without the heights, reads faster. But it cannot tell a record that has been fetched again from a new loss.

**Cost.** Up to a sixteenth of one core and of the disk's time, on archives only. It adds two keys to history, which 4d36357a ignores.

**What is left.** A bit that changes after the last other copy is gone is reported, and only a second archive or a backup can mend it. Data that is still in the page cache is read from there.

**Tests.** `TestAnArchiveFindsABitThatChangesWhileItRuns` and `TestAnArchiveWithADamagedTableStaysUpAndClaimsItsHeights`.

# An archive took a passing read error of its own for lost data, and skipped the states below its gap

**How it showed.** While an archive's ledger ran the heights below a gap again, reads of one file of `data/batches` failed for 3 s. Within 100 ms the ledger imported the newest state, and then answered at none of those heights.

**Found by.** A tester of the fixes for archives, with real processes and injected read errors.

**Cause.** A mend read once more at once, asked the peers, and gave the height up on the word of a third.

**Fix.** For 30 s it goes on reading and asking, if its own read has failed in a way that may pass. An archive does so too while some validator has not answered.

**Tests.** `TestAMendGivesNoHeightUpOverAPassingFaultOfItsOwnDisk`, `TestAnArchiveMendsAHeightThatItsOnlyKeeperBrieflyFailsToRead`.

**Cost.** A sector that is bad for good, or a validator that is away, delays that import by 30 s. A longer fault still counts as damage. No batch or receipt is deleted over it.

# A timer or a missing link gave up the only keeper of older history

**Found by.** A reading of the documents at 5083a1bd (K54, K55, K78), and a model-run test of storage (storage-6).

**How it showed.** A new archive skipped all past states when the old one was stopped for 5 s. By the documents, so it did after a validator was away for ten minutes or failed for thirty, or its own disk failed to read for 30 s.
`status --wait` ended while the only keeper was out of reach, and never ended beside a peer that listed heights and served none.

**Cause.** A validator listed an archive's heights only while that was connected. Elsewhere silence or a timer passed for "no", and the operator had no way to say so.

**Fix.** The timers are gone. An archive's copies wait for every peer that lists the height or has yet to answer. A validator tells an archive that an absent one may have all below its own heights.
A validator's backfill stays open while an absent validator or archive may have a wanted height. `MegablockBackfillStuck` fires, `status` names the peer, and `history.written_off` ends the wait for it.
An archive's copy no longer passes a height over a read error of the disk.

**Cost.** A dead or lying validator, or one that does not list the archive, keeps a late archive unready until its operator writes that peer off. The same holds for `status --wait` on a validator that misses heights.

**Why the wait has no end.** At 5083a1bd liars held an archive for under an hour, but only since a timer gave up honest keepers too. At any deadline both have listed the heights and sent nothing, so one copy of an application must either wait or skip.
To skip, and replay once the heights come, would need a second copy, or a program that still has the old rules and may be away for the whole replay. Neither was built. `TestALiarKeepsNoArchiveFromTheNewestStateForGood` is expected to fail.

**What is left.** A follower's `status --wait` does not wait for an absent validator, which need not admit it.

**Tests.** `TestAnArchiveSkipsAHeightOnlyOnceEachPeerHasDeclinedItOrIsWrittenOff`, `TestABackfillAwaitsAKeeperUntilThatIsWrittenOff`, `TestAnArchiveSkipsNoHeightThatItsOwnDiskFailsToRead` and `TestANewArchiveFillsItselfFromAnOldOne`.

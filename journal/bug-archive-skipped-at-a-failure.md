# An archive that had waited ten minutes for a pruned height skipped it at the next failure

**How it showed.** The only keeper of an archive's next height was away for nine minutes, and came back. One broken connection then cut off its reply. The archive took a snapshot, and lacked the states of the gap for good.
While it waited for a keeper whose reads failed, `status` suggested that a third had lost data, or said that it was cut off.

**Found by.** A tester of the fixes for archives.

**Cause.** The ten minutes counted from the first "gone", whatever happened in them, and after that any search that gave up was enough. [Three](bug-failed-read-told-as-pruned.md) [earlier](bug-slow-peer-taken-to-have-pruned.md) [fixes](bug-hung-peer-hid-the-keeper.md) had each made one search last longer, and left that clock alone.
Reading showed two more ways to the same loss. An archive that is a validator did not wait for its followers at all. And the clock ran while the archive itself was cut off.

**Fix.** One rule, in `keepers.go`: a peer may have the height until it has declined it, or has been out of reach for ten minutes. Each peer has its own clock, which begins anew whenever it is in reach without declining,
and whenever no search has ended for a minute. A search that gives up says who was silent and who was absent, and how it ended no longer matters.
`status` names the peers that are awaited. A follower that has a link and is behind says that it is catching up. It had been called cut off, since a follower of a few validators needs a young megablock for its lease.

**Tests.** `TestOneBrokenReplyAfterALongWaitCostsAnArchiveNoHeight`, `TestAnArchiveSkipsAHeightOnlyOnceEachPeerHasDeclinedItOrHasLongBeenAway`, `TestAnArchiveBlamesNoLossOfDataForItsKeepersFailedReads`, `TestAFollowerOfOneValidatorThatIsBehindIsNotCalledCutOff`.

**Cost.** One faulty peer can hold an archive whose next height is pruned, where it could for 24 minutes, and so can one bad sector. The validators prune on meanwhile, so an archive that nobody attends ends with a wider gap.
The archive is unready all that time, and [the operator ends the wait](../docs/operations.md#archives) by keeping that peer away for ten minutes. A validator that is an archive also waits ten minutes for a listed follower that is away. No format changes.

**Why no limit will do.** An honest keeper can fail for longer than any limit, and until then it looks just like a liar. So the three tests that bounded the wait are now expected to fail for an archive:
`TestAPeerThatNeverEndsItsReplyKeepsNoNodeFromItsSnapshot`, `TestTwoPeersThatTakeTurnsKeepNoArchiveFromItsSnapshot` and `TestABadSectorOfItsOnlySourceKeepsNoFollowerFromItsSnapshot`.
A peer that is out of reach keeps its limit, although it may be the keeper too. Among a hundred validators one is nearly always down, and an archive would never come back.

**Still open: a page that takes over eight minutes.** The archive no longer skips that height, but it gives each reply up, so it never gets it. That is under 10 kB/s. Without a timeout, each call that a liar holds would stay open for good.
`TestAnArchiveGetsAPageThatTakesOverEightMinutes` is expected to fail.

# An archive that had waited ten minutes for a pruned height skipped it at the next failure

**How it showed.** The only keeper of an archive's next height was away for nine minutes, and came back. One broken connection then cut off its reply. The archive took a snapshot, and lacked the states of the gap for good.
While it waited for a keeper whose reads failed, `status` suggested that a third had lost data, or said that it was cut off.

**Found by.** A tester of the fixes for archives.

**Cause.** The ten minutes counted from the first "gone", whatever happened in them, and after that any search that gave up was enough. [Three](failed-read-told-as-pruned.md) [earlier](slow-peer-taken-to-have-pruned.md) [fixes](hung-peer-hid-the-keeper.md) had each made one search last longer, and left that clock alone.
Reading showed two more ways to the same loss. An archive that is a validator did not wait for its followers at all. And the clock ran while the archive itself was cut off.

**Fix.** One rule, in `keepers.go`: a peer may have the height until it has declined it, or has used up an allowance of its own. It has ten minutes for being out of reach, which begin anew when it returns,
ten in all for failing at once, and ten in all for replies that never end. A long search counts only in part, so the archive's own outage uses up little. A search that gives up says who was silent and who was absent.
`status` names the peers that are awaited. A follower that has a link and is behind says that it is catching up. It had been called cut off, since a follower of a few validators needs a young megablock for its lease.

**Tests.** `TestOneBrokenReplyAfterALongWaitCostsAnArchiveNoHeight`, `TestAnArchiveBlamesNoLossOfDataForItsKeepersFailedReads` and `TestAFollowerOfOneValidatorThatIsBehindIsNotCalledCutOff`. Those of the allowances went with them, as told below.

**A bug in the fix.** A tester of it, with real processes, had a keeper hang beside a validator that did not list the archive. Each search then took eight minutes and counted as one for the absent validator, so the archive was still waiting after 25.
Such a search now counts alike for both: `TestAHungPeerHoldsAnArchiveNoLongerBesideOneThatIsAway`.

**Cost.** A peer that hangs holds an archive for 24 minutes, as before. One that comes and goes, or declines only at the last moment beside a dead validator, holds it for up to two hours, and several liars can take turns at that. Four held it for six hours in a test.
The operator [can end the wait](../../../docs/run/operations.md#archives) by keeping them away. A validator that is an archive also waits ten minutes for a listed follower that is away. No format changes.

**Tried in vain: no limit for a peer that is connected.** No failure then costs a state. But one liar, or one bad sector, holds the archive until an operator acts, while the validators prune receipts that it would have saved.
That failed `TestAPeerThatNeverEndsItsReplyKeepsNoNodeFromItsSnapshot`, `TestTwoPeersThatTakeTurnsKeepNoArchiveFromItsSnapshot` and `TestABadSectorOfItsOnlySourceKeepsNoFollowerFromItsSnapshot`, and was undone.

**Still open, and no fix is possible.** An honest keeper can be away or fail for longer than any limit, and until it serves it looks just like a dead validator or a liar. So the archive must either skip a height that it could have had, or wait while newer ones are pruned.
A peer that needs over eight minutes for a page, which is under 10 kB/s, looks like one that hangs. `TestAnArchiveGetsAPageThatTakesOverEightMinutes` is expected to fail.

**Later.** The dilemma was false, since validators need not prune while the archive waits: see [archives' claims](../../decisions/archive-claims.md).

**The allowances are [gone](timer-gave-a-keeper-up.md),** and with them the test that liars hold an archive for an hour at most. No rule can keep that and also wait for an honest keeper that looks the same.
Its scenes now demand all that is left: history goes on and `status` names each liar (`TestLiarsThatTakeTurnsAreNamedAndHoldUpNoNewHeight`), and the hour holds once they are written off (`TestLiarsThatTakeTurnsHoldNoArchiveThatHasWrittenThemOff`).
`TestAnArchiveSkipsAHeightOnlyOnceEachPeerHasDeclinedItOrIsWrittenOff` has the honest keepers.

What was lost is that the archive's applications reach the newest state by themselves. That can be had back: a second copy could import and serve it, while the first waits to replay the past.
It needs two copies of one application on a node, and was not built. `TestALiarKeepsNoArchiveFromTheNewestStateForGood` is expected to fail.

# An archive never fetched what a peer kept below heights that nobody had

An archive was down. Then the one validator with a long retention was down too, for longer than the others' retention, so it came back by a snapshot, and kept what it had below its gap.
The archive's backfill stopped at that gap, and logged that it had all that the peers have. Of 34 receipts that the validator served, it fetched none. They were lost once the validator pruned them.

**Found by.** A tester of archives, with real processes.

**Cause.** A backfill could only lower the base of the newest stretch, and a peer told only where its own newest stretch began.

**Fix.** After each attempt in vain at the next height, an archive asks every peer for the newest height that it holds below, and fetches from the highest that any names. That starts a new stretch, or lowers an old one.
The step is the same as ever: checked against certificates, with the state below it, in one write. The layout that it leaves is one that snapshots could have left, and the base does not move, so no lookup says "unknown" that did not before.
A search moves only downwards, and follows each peer four times at most. No stretch is started in a store that has 256. Two lines of the log no longer claim that the peers have nothing more.

**Cost.** The reply to a request for the volume has a second integer, and a payload with "gone" too. An earlier release ignores that, and does not send it, so its older stretches are not found. The disk's format is the same.
An archive with a gap makes one more request of each peer at each attempt, and more if they name heights. A peer that hangs holds up `status --wait` for 10 s at each, and each false claim costs a failed step.

**Tried in vain.** On paper, probing without the peers' word. The height above the older stretch is not enough, since the keeper may have pruned that. Probing once in each window would find every stretch, but an archive that started late would ask every peer about its whole gap for ever.

**Tests.** `TestAnArchiveFetchesWhatLiesBelowHeightsThatNobodyHas`, `TestAPeerThatClaimsEveryHeightNeitherHidesAKeeperNorHoldsUpAnArchive`, `TestPowerLossAtEveryWriteBelowHeightsThatNobodyHas` and `TestABackfillStartsOnlySoManyStretches`.

## What stays open

Other nodes still stop at such a height. Their room is estimated from the base, and older stretches are the first that pruning takes, so the two could undo each other's work without end.
`TestAValidatorFetchesWhatLiesBelowHeightsThatNobodyHas` is marked as a known bug.

The search has limits too. Results that no peer supplied for a lower stretch are sought again only once the gap above has closed, as for any older stretch.
A keeper that names four heights which it cannot serve, as from a damaged log, is not followed further down before the backfill is called done, nor is one with more than four gaps. A liar that alone holds some heights can use up the 256 stretches.
In that order, `TestAnArchiveSeeksResultsAgainBelowHeightsThatNobodyHas`, `TestAnArchiveFollowsAKeeperBelowFourHeightsThatItCannotServe` and `TestALiarLeavesABackfillAStretchForAnHonestKeeper` are marked as known bugs.

A tester of this fix, with real processes, zeroed one sector of the only keeper's log. Every search spent its four leads on the same heights, so nothing below was ever fetched.
The searches that follow the first, which hold up nobody, now follow each peer 64 times: `TestALaterDescentFollowsAKeeperBelowABadSector`. A liar can thereby delay the next attempt at the gap's top by some twenty minutes, and longer damage still hides what lies below it.

# A slow application's replay never gave way to a snapshot

**Found by** a model-run test of the operator's tools, once, as a lead.

**How it showed.** A validator was wiped at height 4,259. Its ABCI copies replayed from the genesis for over 100 s, although peers had snapshots.

**Cause.** By the code: a replay was taken to need 2 ms a height, as on the kit. An ABCI block takes several synced writes.

**Fix.** The replay of an application that cannot leap is timed. After 10 s the rest is judged by that pace, if it is slower.

**Test.** `TestAReplayIsJudgedByThePaceThatItHasShown` checks only the measure. A real follower with 100 blocks of 500 ms each took a snapshot with the fix, and none without it, in one run each.
That scene is no test, since such an import is given up after 2 s on a crowded machine.

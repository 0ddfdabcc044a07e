# A slow application's replay never gave way to a snapshot

**Found by** a model-run test of the operator's tools, once, as a lead.

**How it showed.** A validator was wiped at height 4,259. Its ABCI copies replayed from the genesis for over 100 s, although peers had snapshots.

**Cause.** By the code: a replay was taken to need 2 ms a height, as on the kit. An ABCI block takes several synced writes.

**Fix.** The replay of an application that cannot leap is timed. After 10 s the rest is judged by that pace, if it is slower.

**Test.** `TestAReplayIsJudgedByThePaceThatItHasShown` checks only the measure. A real follower with 100 blocks of 500 ms each took a snapshot with the fix, and none without it, in one run each.
That scene is no test, since such an import is given up after 2 s on a crowded machine.

**Still open,** found by a model-run test at 720fe602 (spanner-7). An ABCI application that needs 115 ms for a block, at an interval of 125, imported on a new disk and then lost ground: from 27 to 47 heights behind in 100 s. At 95 ms it returned in 21 s.
Within a window nothing imports, which `TestACopyThatLosesGroundWithinAWindowIsOfferedASnapshot` shows. Why a replayed block costs more than a live one was not traced, and no fix was tried. An import alone may not help, since it too leaves a lag.

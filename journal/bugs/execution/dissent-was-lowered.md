# A dissent could end below the height that had begun it

**How it showed.** In the story of a simulation seed, a validator's copy got height 16 wrong. It was restarted from height 11, and got 12 wrong. After another restart it passed 12, "agreed again", and imported a snapshot of height 170.
So the validator voted again, and served that copy, without having shown that it now got height 16 right. We saw no wrong answer, since every root is still compared with the committed one.

**Found by.** The record does not say who found these; the first showed in the story of a simulation seed.

**Cause.** Each wrong height took the place of the one that was noted, and a dissent ends at the noted height. A stored state with a wrong root at a lower height did the same.

**Fix.** A dissent keeps the highest height that has gone wrong.

**Test.** `TestADissentEndsOnlyAtTheHighestHeightThatWentWrong`.

**A sibling.** A dissenter may take a snapshot if history no longer has its next height, and a read of the database that merely failed counted as that. History now marks such a failure, and the driver tries again (`TestAFailedReadLetsNoSnapshotEndADissent`).
So a read that keeps failing holds a dissenter until the disk is mended or the application's data is deleted, and the log says why. Damage that the database detects stops the node, as before.

**Another.** A replay that hashes only its checkpoints noted no dissent when it went wrong, but ran those heights again to find the first. Before that the driver asked about a snapshot once more, and if it got one, no alarm was raised.
To ask for none until then (`TestNoSnapshotHidesADifferenceThatAReplayHasMet`) was not enough, since a restart in between forgot the difference (`TestARestartForgetsNoDifferenceThatAReplayHasMet`).
Such a replay now begins a dissent at once, at the height that it has reached. The alarm still names the first wrong height, once that is found, and the dissent ends by itself if all agree this time (`TestTheDissentOfAReplayEndsIfItsHeightsAgreeWhenTheyRunAgain`).
It costs the validator's vote while up to 64 heights run again, during which the status shows a dissent without a height. A failed read below a gap was [a third](../history/failed-read-called-pruned.md).

**A copy that had never saved.** The driver took any copy at height 0 for one whose operator had deleted its data, and let it import. One that crashes before its first save looks the same (`TestADissenterThatHasNeverSavedTakesNoSnapshot`).
The note of a dissent now says whether the copy had saved any height. If it had not, height 0 shows no deletion, and it replays like any other dissenter: it imports only where history or its rules do not reach.
That replay is of heights that it had run without saving. If it had saved, deleting its data leads to a snapshot as before (`TestOnlyADissenterThatHasLostWhatItSavedMayTakeASnapshot`), whether or not the program is mended.
Not built: to have every dissenter at height 0 replay. One whose stored state is damaged on a long chain would hash all its history, height by height, before it voted again.

**Cost.** Such a validator votes again only once its copy has passed that height, as any other dissenter does. History has one more key for each application that dissents. A note of an earlier build lacks it, and counts as that of a copy that had saved.

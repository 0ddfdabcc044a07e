# A dissent could end below the height that had begun it

**How it showed.** In the story of a simulation seed, a validator's copy got height 16 wrong. It was restarted from height 11, and got 12 wrong. After another restart it passed 12, "agreed again", and imported a snapshot of height 170.
So the validator voted again, and served that copy, without having shown that it now got height 16 right. We saw no wrong answer, since every root is still compared with the committed one.

**Cause.** Each wrong height took the place of the one that was noted, and a dissent ends at the noted height. A stored state with a wrong root at a lower height did the same.

**Fix.** A dissent keeps the highest height that has gone wrong.

**Test.** `TestADissentEndsOnlyAtTheHighestHeightThatWentWrong`.

**A sibling.** A dissenter may take a snapshot if history no longer has its next height, and a read of the database that merely failed counted as that. History now marks such a failure, and the driver tries again (`TestAFailedReadLetsNoSnapshotEndADissent`).
So a read that keeps failing holds a dissenter until the disk is mended or the application's data is deleted, and the log says why. Damage that the database detects stops the node, as before.

**Still open.** Three more ways lead past a dissent. All were found late, by reading. None lets a wrong result commit, since every later root is compared with the committed one.

- At or below history's base, where there may be gaps, any failed read still counts as pruned, even of a height that is kept. Every other reader is told the same (`TestAFailedReadCallsNoKeptHeightPruned`).
- The driver takes a copy at height 0 for one whose operator has deleted its data, and lets it import. One that crashes before its first save looks the same (`TestADissenterThatHasNeverSavedTakesNoSnapshot`).
- A replay that hashes only its checkpoints notes no dissent when it goes wrong, but runs those heights again to find the first. Before that the driver asks about a snapshot once more. If it gets one, no alarm is raised (`TestNoSnapshotHidesADifferenceThatAReplayHasMet`).

The last two tests show that the driver offers the copy for a snapshot. Catch-up then takes one only if the replay would be long.
A change of one line satisfies each test: `explain` spares a height that is kept, `restore` drops its exception for height 0, and `follow` asks for no snapshot below `careful`. They were run against nothing else, and are left out.
The second would also take away the operator's way out, which is to delete the data.

**Cost.** Such a validator votes again only once its copy has passed that height, as any other dissenter does. No format changes.

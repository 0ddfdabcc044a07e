# A dissent could end below the height that had begun it

**How it showed.** In the story of a simulation seed, a validator's copy got height 16 wrong. It was restarted from height 11, and got 12 wrong. After another restart it passed 12, "agreed again", and imported a snapshot of height 170.
So the validator voted again, and served that copy, without having shown that it now got height 16 right. We saw no wrong answer, since every root is still compared with the committed one.

**Cause.** Each wrong height took the place of the one that was noted, and a dissent ends at the noted height. A stored state with a wrong root at a lower height did the same.

**Fix.** A dissent keeps the highest height that has gone wrong.

**Test.** `TestADissentEndsOnlyAtTheHighestHeightThatWentWrong`.

**A sibling.** A dissenter may take a snapshot if history no longer has its next height, and a read of the database that merely failed counted as that. History now marks such a failure, and the driver tries again (`TestAFailedReadLetsNoSnapshotEndADissent`).
At or below history's base, where there may be gaps, any failed read still counts as pruned.

**Cost.** Such a validator votes again only once its copy has passed that height, as any other dissenter does. No format changes.

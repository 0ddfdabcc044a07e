# The leap after the import of a large state was too large

**Found by.** Runs of `paged.json`, in none of which a wiped validator with 15 million accounts or more came back ([K86](../../runs/large-states.md)). The cause below comes from reading the code. No log of those runs is left to confirm it.

**How it showed.** With 4 million accounts the snapshots took 20 s, and a leap followed. With 30 million they were not done after 315 s.

**Cause.** A copy that has imported a state must make up for the time of the import, and on a busy disk only a leap is faster than the chain. But a leap has 8 pages of 16 MiB, which is about a minute of that load or less.
Every peer declined a longer one, so the copy replayed, or imported again, and the distance only grew. A peer also declined any leap from a height after which 1 GiB had changed, however short, since it held all those records in memory.

**Fix.** If every peer declines a leap over heights that the node has, the copy tries half of it, for as long as that skips 16 MiB. Each part is checked against its height's root.
A peer keeps only the keys that the leap's own heights have changed, and passes over the other records.

**Cost.** A peer reads its log from the part's start to its end for each part, up to 4 GiB where it stopped at 1. A leap that fails for another reason is asked for a few times more.

**Open.** This was not run at full size, so it is not known whether a peer on a busy disk merges a page within the 10 s that it has. A wiped validator also runs the genesis before it imports, which took 127 s with 30 million accounts.
And a lease keeps a snapshot's height, but not the log from there on. So no leap follows an import that outlasts `history.reads`: `TestACopyCanLeapFromASnapshotThatTookLongerThanTheLogReaches` is expected to fail.

**Tests.** `TestALeapThatIsTooLargeIsMadeInParts`, `TestAShortLeapIsServedHoweverMuchHasChangedSince` and `TestTheWritesBetweenAnyTwoHeightsLeadFromTheOneToTheOther`.

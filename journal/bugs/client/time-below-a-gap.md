# A time below an archive's gap was called pruned

A model-run reading of the connectors at 5083a1bd gave this as a lead. `--at` and `HeightAt` took any pruned height to lie before the moment, so a probe that fell into a gap led the search away from heights that were kept.

Before it gives up, the search now goes up from height 1. That costs one call where there is no gap. A stretch between two gaps was still missed, since no reply said where it lay.
So `GetRoots` now names the next height that the node keeps, and not the first above its last gap. The search goes on from there, and of several refusals a read reports the lowest.

Tests: `TestTheSearchForATimePassesAnArchivesGap`, `TestTheSearchForATimeFindsAStretchBetweenTwoGaps` and `TestAHeightInAGapIsRefusedWithTheNextThatIsKept`.

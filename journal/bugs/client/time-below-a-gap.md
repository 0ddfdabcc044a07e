# A time below an archive's gap was called pruned

A model-run reading of the connectors at 5083a1bd gave this as a lead. `--at` and `HeightAt` took any pruned height to lie before the moment, so a probe that fell into a gap led the search away from heights that were kept.

Before it gives up, the search now goes up from height 1. That costs one call where there is no gap. A stretch between two gaps can still be missed, since no reply says where it lies. Its heights can be named.

Test: `TestTheSearchForATimePassesAnArchivesGap`.

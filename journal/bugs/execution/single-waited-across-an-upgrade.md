# A single that waited across an upgrade stranded a copy whose release had dropped the old rules

**How it showed.** A single was ordered at height 105 and settled at 178, and rules 2 began at 168. A copy that stood between those, on a release with `OldestRules: 2`, stayed down and took no snapshot. An archive was advised to halt at 167, which led there too.

**Found by.** A model-run test of the core at 5083a1bd (core-5).

**Cause.** A segment keeps the rules of the height that ordered it. The node looked for such a backlog only if the application could not undo work.

**Fix.** It looks for any program that has dropped rules. Such a copy imports a state in which that work has settled. An archive is [advised](../abci/wrong-advice-after-a-vote.md) to run the earlier release without a halt height.

**Test.** `TestACopyWhoseProgramHasDroppedTheRulesOfAQueuedSingleAsksForASnapshot`.

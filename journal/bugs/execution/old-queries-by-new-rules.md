# A node without `rules_from` answered named queries from before an upgrade by the new rules

**Found by.** A model that read the handbook at 4d36357a (K21).

**How it showed.** Only by reading. After an upgrade with a halt that changed results, a program that had not been told the height ran old named queries on the old state with its new code.

**Cause.** A replay that differs asks the validators what their programs name. A query never did.

**Fix.** The first named query at a height that the running program has inherited starts the same inquiry, once for each run of that program. If over a third of the power names a later height, such queries are `PRUNED`, as they are with the setting.

**Options.** A node could refuse named queries below any halt at which its program changed. But most halts change no results, and archives would lose those queries for good, or need a new setting to keep them.

**Cost.** The first such query after a program's start waits for a round trip, and at most half a second.

**What is left.** Nothing can tell if too few validators have the setting or answer, since reads at a named height are served without a quorum. `TestANetworkThatLacksRulesFromRunsNoOldQueryByNewRules` is expected to fail.

**Test.** `TestANodeThatLacksRulesFromRunsNoOldQueryByNewRules`.

# An archive asked for an earlier program that never existed

**Found by** a model-run test of applications at 5083a1bd (apps-5).

**How it showed.** An archive that had missed `install desk 1` never became ready, if the program had `OldestRules: 1`.

**Cause.** The node took the height of the installation for a change of rules.

**Fix.** A program that has the rules with which its application was added runs all of history. An application of the genesis begins under rules 0, so its program still needs those.

**Test.** `TestAProgramWithTheRulesThatItWasAddedWithRunsAllOfHistory`.

# A release that had dropped old rules answered past heights by the new ones

**Found by** a model-run test of applications at 5083a1bd (apps-2).

**How it showed.** A fee at height 5 was 100 under two releases, and 500 under the third, which had `OldestRules: 2`.

**Cause.** The kit's `Query` looked only at `RulesFrom`. The kit, the ABCI adapter and the node's client each had their own part of the rule.

**Fix.** `Info.CheckQuery` has the whole rule, and all three call it. The node's call covers programs in other languages, and those built on an earlier kit. The program's own covers the moment after it is replaced.
`appkittest` and `conform` sent named queries under rules 0, and now send the program's. That also ends `conform`'s failure of a sound adapter with `--rules 1` (apps-11).

**Test.** `TestANamedQueryIsAnsweredOnlyUnderRulesThatTheProgramHas`.

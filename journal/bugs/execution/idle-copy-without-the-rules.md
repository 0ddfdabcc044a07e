# An idle program that lacked the rules in force stayed current, and answered by its old ones

**Found by** a model-run test of applications at 5083a1bd (apps-6).

**How it showed.** After a vote for rules 2, three validators answered 500 for a fee at one height. The fourth lacked the release, answered 100, and was ready. An idle ABCI application never went down either, though its operator is told to wait for that.

**Cause.** The driver compared the program with the charter only when a session began. After that only an Execute did.

**Fix.** The driver asks before each height. A named query under newer rules than the program's [is refused](../kit/query-under-dropped-rules.md) too, since an ABCI copy stays up while it has earlier work.

**Cost.** Such a node is unready from the first height of the new rules, and not from the first transaction under them.

**Test.** `TestAnIdleApplicationIsDownUntilItsProgramHasTheRulesInForce`.

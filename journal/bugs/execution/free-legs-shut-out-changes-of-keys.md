# One validator had most changes of keys refused

**Found by** a model-run test of earlier testers' leads at 5083a1bd (leads-7).

**How it showed.** A node key sent 1,500 transactions a second of `give @self 0`. Over 50 of 60 others' `lock` legs were refused as `backlog`.

**Cause.** A node key's legs are free, and drew on the same ration of each height as everybody's.

**Fix.** Under [format 3](../../decisions/format-3.md), the free row legs of a node key, an operator or the council have a ration of their own. The script then has none of 60 refused.

**Test.** `TestANodeKeysFreeLegsKeepNobodyFromChangingKeys` shows the bug under format 2, and its absence under 3.

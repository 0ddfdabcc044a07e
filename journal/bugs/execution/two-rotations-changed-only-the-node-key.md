# Two rotations changed only the node key

**Found by** [a model-run attack on the charter](../../runs/attack-on-signers-and-charter.md) (K65).

**How it showed.** Two `rotate` legs in one transaction changed the node key, and put the consensus key back. Clients noticed no change, and went on counting the old node key for lapses.

**Cause.** The second leg compared its keys with the draft that the first had made, and not with the roster.

**Fix.** Under [format 3](../../decisions/format-3.md), `rotate` takes no consensus key that the roster has.

**Test.** `TestTwoRotationsCannotChangeOnlyTheNodeKey` shows the bug under format 2, and its absence under 3.

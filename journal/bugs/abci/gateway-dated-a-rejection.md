# `comet-rpc` dated a rejected query at a height where it was untrue

**Found by** a model-run test of clients and connectors at 5083a1bd (connectors-4).

**How it showed.** Asked for an account at height 9, it said "not found" at height 28. The account was there from 12.

**Cause.** It passed on the refusal's height, which is the node's newest.

**Fix.** It gives the height that was asked for, and none for the newest state, since a refusal does not say which was read.

**Test.** `TestARejectedQueryNamesNoOtherHeightThanItRead`.

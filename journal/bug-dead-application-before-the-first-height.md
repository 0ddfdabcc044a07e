# An application that was down before the first height stopped all the others

**How it showed.** With one application's process ended before height 1, no validator voted.

**Cause.** The first manifest names every application's root, and a node forgot a root that it had been told as soon as that process ended.

**Fix, in part.** The replica remembers the root of the last process that was at height 0. It costs nothing.

**Test.** `TestAnApplicationThatDiesBeforeTheFirstHeightHoldsUpOnlyItself`.

**Still open.** An application that has never answered since its node started still holds up the first height, since nobody else can compute its root. Only roots in the genesis would mend that.
`TestAnApplicationThatHasNeverAnsweredHoldsUpOnlyItself` is expected to fail, and the simulation still brings applications back while at most one height is decided.

# Flooding lanes got larger cuts by sending a mix

**Found by** [a model-run review of changed tests](../../runs/changed-tests.md) (K120).

**How it showed.** `TestLanesThatFloodCannotMakeACutLarge` bounds a cut by half of a node's speed. That held only while one application had most of the traffic, and the flooders choose the applications.

**Cause.** A mix got three quarters, [for honest clients that crowd into a few lanes](../../decisions/rate-under-refusals.md). That gain was inferred, and never measured by itself.

**Fix.** The exception is deleted, so the test holds for all traffic, as it did at be37683.

**Cost.** While honest clients crowd into under a third of the lanes, their backlog drains at half the speed and not three quarters. That was not measured.

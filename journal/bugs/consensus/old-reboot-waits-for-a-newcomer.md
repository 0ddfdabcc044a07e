# A reboot that was long over halted the chain when a validator was added

**How it showed.** With powers of 4, 3, 2 and 1, the largest rebooted and voted for 160 heights. It stopped just before a newcomer's first height, until that was started.

**Found by.** A model-run test of consensus at 5083a1bd (consensus-3).

**Cause.** No quorum of others can vouch to a validator that every quorum needs. So its votes rested on all having testified, which was computed anew for each roster.

**Fix.** Once all have testified, that stays so. A later validator has seen nothing from before the start. It is safe only together with [a whole book](short-book-bounds-an-abstention.md).

**Cost.** None.

**Tests.** `TestARebootThatIsLongOverWaitsForNoNewcomer`.

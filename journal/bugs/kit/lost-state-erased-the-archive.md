# An archive's application that lost `state/` erased its archived heights

**How it showed.** An archive came back from a gap, ran on, and was stopped. Its ledger's `state/` was removed, and `archive/` beside it was not. The next start said nothing, and a height above the gap
that it had served before was `PRUNED` from then on. An older copy of `state/` erased the heights above its own in the same way. After a gap or an upgrade no replay makes those again.

**Found by.** A tester of the operator's tools, by reading. It was then repeated with real processes.

**Cause.** Each start deleted the archive's roots above the saved state, taking them for the remains of one interrupted save. So did each import, above its own height.

**Fix.** A start deletes nothing. The heights above the state were committed like any others, and are served again once the application has passed them. Only an import that takes the state back still undoes the heights above it.
If there is no state at all beside an archive that has heights, the application stops and says so, since only the state's label tells whose heights they are. A copy of `state/` of any age lets it start.

**Tried in vain.** To stop when the state is missing is not enough: the operator then puts back a backup, and that erased the heights too.

**Test.** `TestAnArchiveKeepsItsHeightsIfItsStateIsLostOrOld`.

**Later** (K83). That left the application down until its operator acted. Each start now writes the store's identity into the archive too, so one that has lost `state/` knows its own archive, and replays from the genesis.

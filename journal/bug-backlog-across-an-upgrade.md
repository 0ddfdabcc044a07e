# After an upgrade under load, a slow copy of an ABCI application dissented for good

**How it showed.** Four validators halted at height 100 under load. The old release had run up to block 72 on three of them, and up to 70 on one that was slower, or had been away.
That one ran blocks 71 and 72 by the new rules, raised a dissent, and never voted again.

**Found by.** A tester of halts and upgrades, with real processes.

**Cause.** An application that cannot undo work runs a segment once it is ordered, so a copy at the tip has run some that settle only after the halt height. All copies must therefore run those by the old rules.
[An earlier fix](bug-snapshot-past-halt-height.md) had stopped the backlog once the node stood at the halt height.

**Fix.** The backlog runs at the halt height again, and not beyond.

**Test.** `TestWhatIsOrderedUpToTheHaltHeightRunsBeforeTheUpgrade`.

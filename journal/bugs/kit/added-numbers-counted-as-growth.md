# Plain transfers were rejected as full after an upgrade (money-5)

A model found it by following the handbook. With `free_growth 16`, the first transfer between two accounts under the ledger's rules 3 was `full`.

**Cause.** The tally adds 13 bytes to each account at its first posting, and a whole record to one that holds none of the four currencies. The sender had to buy those, although the same call had fitted before.

**Fix.** From `App.SecondKitRules` on, neither a leg's growth nor the limit counts a number with the tag `since` that is added to a record, or a new record that has nothing else. The twelve have that under rules 5, so a network that is under the ledger's rules 3 needs the motion.
The parallel path of postings is unchanged: it already leaves a single that exceeds its growth to run in turn.

**Cost.** One more read of a record that has just been read, when a leg outside that path writes one with such numbers. It is made only where growth is bounded or the state is over half full, so by default a transfer pays nothing. On a busy machine the cost was lost in the noise, at 32 and at 8,000 transfers a segment. A state can exceed its limit by one record for each account that has bought a holding.

**Test.** `TestAddedNumbersAreNoGrowth`.

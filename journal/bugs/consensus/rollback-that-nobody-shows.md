# A rolled-back key signed again what no witness showed

**Found by.** It was listed as a limit (K44). A model-run test of the known limits at 5083a1bd showed it on real processes, as the case "unseen".

**How it showed.** A validator voted while it was cut off, its volume was rolled back, and it rebooted. All peers answered, and it signed a second vote for that position.

**Cause.** Without a memo, a key went by its record once all had answered. But its vote may have reached only a liar, or still be on its way.

**Fix.** That rule is gone. A rebooted key either sits out the heights at which it may have signed, or [recovers by itself](../../decisions/rolled-back-disk.md), at once if all have answered. `spec/check recovery -DLOSSES=1 -DNO_RESUME` shows the fork without it.
Every blackout now rests on the recovery, so two halts in that were mended too:

- It waited for the vote of a wiped validator that abstains. That one now answers as having forgotten, for as long as it abstains.
- A key that reboots again and again opens two rounds further each time, and was then taken for a liar for good. One round more is now believed every 2 s, up to 64.

A key that is a quorum by itself still goes by its record once all have answered. It may have decided any number of heights unseen, so a recovery would only cost. That stays a limit.

**Cost.** Beside a reboot, over a sixth that answers and does not vote halts a chain that needs the key, until an operator runs the command that `status` prints. No warning comes beforehand.
After a power loss of all, three heights of 100 ms took 0.2 to 0.5 s in fake time, with one to four validators. In a halt, a liar can make the operator's recovery go through up to 64 rounds.

**Not tried.** Horcrux. The remote signers in the tests are CometBFT's, and stay up.

**Tests.** `TestARolledBackKeyDoesNotSignAgainWhatNoWitnessShows`, those in `blackout_test.go`, and on real processes `TestAPowerLossOfAllValidatorsEndsByItself`.

# After a power loss of all, two validators waited for each other for good

**Found by** the simulation's seed 10010806, among new ones. It fails at 9270abea too. It was then staged with honest engines alone, and not on real processes.

**How it showed.** All four had rebooted and opened in round 3. Two of them each missed the other's opening, saw the remaining three, and went on to round 4. Each then said that it waited for the other, and advised `recover-signer --gone` for a validator that was running.

**Cause.** A recovery ends only once it has seen the others vote beyond the barred rounds. An answer brought no vote from below the asker's round, and a key that still recovers casts no later one.

**Fix.** The answer to a greeting has the peer's own furthest vote, even from an earlier round. Earlier releases can read that.

**Cost.** One vote in such an answer.

**Test.** `TestAPowerLossOfAllEndsAlthoughTwoMissEachOthersOpenings`.

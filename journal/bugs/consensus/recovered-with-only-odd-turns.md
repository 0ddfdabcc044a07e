# A recovered validator with nearly all the power can fail round after round

**How it showed.** Seed 20902816 at b70e1037 fails with "progress: height 55 is not decided". The powers are 7, 1, 1 and 1. After a blackout the small validators stay silent, and the operator recovers the large one without them.
That one is a quorum. From round 7 to round 39 it prevotes the same block, and precommits nil. No check of safety failed.

**The cause** is three rules, each of which is harmless alone.

1. At the two heights of a recovery, the key [precommits no block in an odd round](../../decisions/signer.md).
2. Round r goes to place p+r of a line, and a large validator heads nearly every line that is drawn. With an even number of validators and an odd p, the head has only odd rounds. Here p was 1, so those were 7, 11, 15 and so on.
3. In a turn that has been passed, the pacer ends the wait for prevotes at once, since it expects no polka. A validator with over three fifths of the power passes an absent proposer's turn by itself.

The third is the mistake. The state machine had locked in round 7, so it prevoted that block in round 8 without a proposal, and that prevote was a polka. But the timeout came while it was still being signed.
A probe in the pacer showed this in every passed round from 8 to 38.

So a height ends only once a line is drawn that a small validator heads. The chance of that is about the small ones' share of the power, and the waits grow with each round. The second height pays again if it is of the same term.
The same share makes it rare: while they are down, p is odd only in a term that one of them was drawn to begin.

These are real engines in fake time, each recovered at its first height with p = 1. A signature takes 1 ms.

| The large power, beside three of 1 | The round that decides | Both heights take | With the patch |
|---|---|---|---|
| 7 | 4 | 0.1 s | 0.1 s |
| 17 | 28 | 26 s | 2.1 s |
| 27 | 16 | 7 s | 2.1 s |
| 47 | 60 | 139 s | 2.1 s |
| 97 | 20 | 12 s | 2.1 s |
| 197 | 280 | 56 minutes | 2.1 s |

In the last row, a small validator that returned after a minute ended both heights in 6, 8 or 34 s, according to which it was.

**A wrong guess.** The first two rules seemed to explain it all. But with signatures that took no time, a power of 997 decided by round 16: the prevote then races the timeout, and at times wins.

**It is mended** by the first of these (K7). That had to wait, because its release was closed to all but mends of safety.

| Option | Verdict |
|---|---|
| **Wait for the prevotes of a passed turn once the height has a valid block** | It only delays a timeout, on which safety does not depend. A passed turn can cost a trip more, but only after a polka that decided nothing. |
| Begin each line that is drawn anew at its head | Not built. Two releases would disagree on who proposes. |
| Make the opening no vote, which frees the odd rounds | Not built. It needs a second kind of statement. |

With the patch, the seed has the same history until round 8, decides there, and passes. So do the seeds 1 to 1000 at a957a215, and the engine's tests, but for one that failed there without it too, and passes with it at 364972c2.
The planted bugs, the tests with real processes and the workloads have not been run with it.

**The test.** `TestARecoveredValidatorThatIsAQuorumSoonDecidesAlone` has the last row. Its controls are an even p, and the remedy.

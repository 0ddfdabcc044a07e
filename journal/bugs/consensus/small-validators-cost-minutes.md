# Small validators that were down made a height take minutes

**Found by.** The review of b06c467, with a test of consensus (K6).

**How it showed.** Four validators held nearly all the power, and 96 small ones were down. When the four missed their turns, the height took 4 minutes.

**Cause.** Nobody proposes twice before all have once. From the fifth round on even a passed turn has its rests, which grow with the round, so the time was quadratic in the number that were down.

**Fix.** There is no rest in a passed round if its proposer has no link, and the same holds for the next round. The round before any other turn keeps its rests, which is all that the argument for termination uses. Who proposes is unchanged, so releases can be mixed.

**Not chosen.** To put everyone back into the draw once two thirds of the power have been drawn. It passed the test, but changes who proposes, and gives up that each validator has a turn in n rounds.

**Cost.** While a height keeps failing beside many that are down, its rounds count up faster, and so the waits in the others' turns grow sooner. Small validators that are connected and never propose still cost their rests.

**Test.** `TestAMissedTurnCostsLittleWhileSmallValidatorsAreDown`: 5 s in fake time, and over a minute without the fix.

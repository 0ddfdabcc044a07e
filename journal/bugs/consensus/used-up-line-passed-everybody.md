# A height that used up its line cost each later one of its term as many rounds

**Found by** seed 625000012 at 2877b42a, in which [most heights took eight rounds](lull-began-anew-on-a-slow-network.md#again-with-heights-in-flight). Five of its seven validators are faulty, and its links take a second.

**A wrong guess.** We thought that the roll call took the two honest validators for absent over those links. A log of their passes showed that from height 6 on neither had passed the other.

**Cause.** A proposer whose round fails is passed at the next height too, and so is everybody before the builder of any block that is tried. Once the whole line had had a round, that left only its last place, which was faulty.
So the next height skipped every honest turn, used up its line as well, and passed everybody at the one above. Only the end of the term stopped that.
It takes as many rounds in one height as there are validators. So it could follow any long stall among four, and hardly one among 100.

**Fix.** Those passes are kept apart from the ones that validators send. If a height is decided in a round beyond its line, they are dropped, and only those before its builder stay passed.

| That seed, with the change applied to 2877b42a | Heights 11 to 28 took | Of which in round 0 or 1 | Verdict |
|---|---|---|---|
| Before | 136 s | 3 | No progress |
| Only the passes of failed rounds are dropped | The run ended at height 22, after 60 s | 7 of 12 | Passes |
| **Those of tried blocks too** | 69 s | 12 | Passes |

The first version still lost twelve rounds at heights 12 and 13, since a faulty validator's refused block had passed an honest one. Each row is one history, and they part at height 12.

**Test.** `TestTheBuilderOfAHeightThatHasUsedUpItsLineGoesOn`.

**What stays.** After a height of three rounds, [no key precommits a block in round 0 of the next](../../../internal/consensus/signer/record.go), which a recovery relies on.
If that height's builder stands third in line or later, it needs three rounds too, and so costs the next its round 0. Such rounds take a trip or two each, and wait for no timeout.

# A replay's share of the serving rate can be less than the chain commits

**How it showed.** Seed 20809652 at cb252faa fails with "progress: node4 does not reach height 30". The follower node4 had long passed that height: it was at 1870 of 2183, and so not ready.
No check of safety failed, and the chain never stopped.

**The cause.** The powers are 7, 1, 1 and 1, and the three small validators lie and besiege the large one. That shares its serving rate equally among the four who ask, as it should.
Its rate is 49,152 bytes a second here, so the follower's share is 12,288, and it got 12,100 in replies. But an empty height's certificate has 1,336 bytes, so the idle chain makes 13,360 a second.

The adversaries' megablocks and slow links had left the follower 400 heights behind by 67 s. From then on it fetched no height twice from the honest peer, and gained only by the liars' occasional true replies: 87 heights in 160 s.
This world has no snapshots.

**The seed's failure is the simulation's.** It [divides rates by 512](../../decisions/simulation.md#reaching-further), and this seed by four more, but certificates do not shrink. Its deadline allows for the adversaries' bytes, and not for those.
At true size, that layout serves an idle chain's replay 356 heights a second, and the chain commits 10.

| Probe | Same history until | Result |
|---|---|---|
| None | | Fails at 226 s |
| Without 8548f303, the last two mends of catching up | The end | Fails, with the same story line for line |
| The siege ends at 70 s | 70 s | Passes at 87 s |
| From 70 s on, a megablock's certificate is charged at 1/512 | 70 s | Passes at 84 s |
| The same from the start | 12 s | Passes at 79 s |

**The product has the same bound, further out,** and had it at be37683. The rate is shared by heads, so many small faulty validators can take nearly all of a lone honest one's 96 MiB a second.
With heights of 950 kB, a replay gets 60 in 2 s beside three of them, and 8 to 11 beside 33, while the chain commits 20. With equal powers the honest peers outnumber them, and each adds its share.
Whether snapshots get a node out of that has not been tried. They are served at the same rate.

**Neither was mended at first.**

| Option | Why not yet |
|---|---|
| Charge certificates to scale in the simulation | It makes a fault test milder, and alters the histories in which the planted bugs are caught. |
| Share the rate by power | Followers have none, so they would need a weight of their own. A small honest validator would get less than now. |
| Serve a distrusted peer last | A siege needs no lie, and an honest peer is at times distrusted for its silence. |

**The test.** `TestSmallFaultyValidatorsLeaveAReplayEnoughOfTheServingRate` is marked for the 33. Its controls are the two other figures at true size.

**Seen again.** Seed 5508 at ae5ec46c is the same case, with the same powers and a rate of 24,576 bytes a second. It first looked like a window of calls that does not grow on slow links, since four heights came in each round trip.
But those four replies of 1,270 bytes every 0.85 s are exactly a quarter of the rate. Giving followers half of it as a class would still be less than this chain makes, and weighing peers by power would let one follower starve a small validator.

**The mend.** The rate is now shared by power after all, with an answer to each objection.

- The followers together count as much as the validator that has admitted them. In both seeds the follower so gets 62% of the rate, and needs 54%.
- Small claims are raised until each gets half an equal share, whoever else asks. That is what the simulation demands, and the first floor was only a quarter. So a tiny validator is not starved. It does get less than before while a large peer keeps asking, but it has every honest validator to ask.

Adding an equal share to each peer's power was the first idea. By arithmetic that leaves the follower of seed 5508 only 47%.
The test is no longer marked. It had no roster, so it now has one in which the honest validator has just over two thirds.

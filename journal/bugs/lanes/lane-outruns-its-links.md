# A lane admitted more than its links carry

**How it showed.** A validator's clients offered twice what its link carried, in transactions that lived for 30 s. In three spans of 30 s, 114, 104 and then none were ordered in time, though the link could carry about 115 in each.

**Found by.** The record does not say who first saw it: [simulation.md](../../decisions/simulation.md#five-in-50000) admitted it after a sweep, and the review of b06c467 listed it.

**Cause.** Credit follows from the network's capacity, and not from the links. The owner lets go of expired batches, which returns their credit, while their bytes still wait in the mesh. So the queue never drained.

**Fix.** While a lane sends, it probes each link once a second with an empty reminder, which queues behind the batches. A link whose probe takes 5 s has no room until it replies. From then on it has room for what it carried in 2.5 s,
and that grows while replies are in time. The lane admits as far as the links to a quorum have room. The three spans now have 114, 114 and 115.

The honest validators are a quorum, so a faulty third cannot lower that. Cuts play no part, so neither can a run of faulty proposers. And 5 s is longer than any round trip at which a node stays current.

**Tests.** `TestALaneAdmitsNoMoreThanItsLinksCarry`, whose model of the link now carries calls too. `TestALaneThatHasOverrunItsLinksDoesNotDoSoAgain`, `TestNeitherAFaultyThirdNorDistanceClosesALane`,
`TestALaneOpensAgainAfterAStallOfItsLinks` and `TestALaneGoesByTheLinksToAQuorumOfThePower`.

**Cost.** One small call a second to each validator, and no new message. A stall of over 5 s looks like a thin link: after one, the door was wide open again within 10 s with near peers, and within 40 s at a round trip of 3 s.
On a full link a transaction can queue for some 15 s, so one with a shorter life may still expire.

**On real sockets.** Four processes, with every connection of one validator throttled to 200 KiB a second, and its clients offering three times that for two minutes: 392 of the 400 transactions
that the link could carry got their receipts. None that was admitted expired, the chain kept its pace, and nothing was refused once the load fell.

**Still open.** `TestABurstOnAThinLinkShutsALaneForNoLongerThanItsTransactionsLive` is expected to fail. The first 5 s of an overload are admitted before anything is known. At twenty times the link's rate they took two minutes to drain, in which the lane refused everything; after that it carried 114 in each span.
A shorter wait for the probe would only scale that, since a burst can come in an instant. Two cures were tried, and left out.

- **A slow start.** A link without a bound had room for 512 KiB, and the bound grew from there as it does after a late probe. The burst's three spans then had 111, 108 and 114 in time, against 111, 10 and none.
  But on a link of 1 GiB a second, a load of 3.3 MB a second was refused at 13 heights, where it had been at none. And distance alone closed the lane, which `TestNeitherAFaultyThirdNorDistanceClosesALane` forbids.
  So all healthy networks would pay for a few thin ones, after each quiet spell.
- **Taking batches back.** The test's link skipped the batches that the owner had let go, and the spans had 111, 79 and 114. That was tried only in this model, because real bytes do not wait where the mesh can reach them.
  On loopback, before a reader of 16 KiB a second, the kernel took 4.3 MB at once, which is twice the burst. So it also takes a small send buffer on the path of every batch. And a client could use short lives to have
  a batch reach a proposer and be withheld from the voters. Neither is plainly safe.

**Not built.** A door that only opens and shuts would admit such a burst each time that it opened. Measuring each link's least round trip would allow a shorter queue, but a route that grew longer would then pass for a full one.

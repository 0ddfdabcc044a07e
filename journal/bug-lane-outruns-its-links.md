# A lane admitted more than its links carry

**How it showed.** A validator's clients offered twice what its link carried, in transactions that lived for 30 s. In three spans of 30 s, 114, 104 and then none were ordered in time, though the link could carry about 115 in each.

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
To prevent that, every lane would have to start slowly after each quiet spell, and refuse bursts that its links could carry. Or the mesh would have to take expired batches out of its queues, which it cannot.

**Not built.** A door that only opens and shuts would admit such a burst each time that it opened. Measuring each link's least round trip would allow a shorter queue, but a route that grew longer would then pass for a full one.

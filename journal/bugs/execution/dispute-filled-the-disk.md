# During a dispute, one faulty proposer could fill every validator's disk

**How it showed.** A dispute halts the chain until operators mend it, and meanwhile the rounds go on. At each of its turns a faulty proposer named new cuts, in notices or a proposal, and every validator fetched them and wrote them to its log.
With real processes, one validator of five that sent only notices added 490 MiB to the others' disks in 140 s. A node that runs out of room stops, and starts only to be filled again.

**Found by.** The record does not say who found it; it was staged with real processes.

**Cause.** Only a new height prunes the log. Lanes and polls have a bound for each height, but a proposer's cuts had one for each round.

**Fix.** Without `quarantine` no megablock gets a vote during a dispute. So from a height's fifth round, a validator that sees one fetches nothing for a notice or a proposal. The same attack then added nothing.

**Test.** `TestADisputeStoresNoCutOfItsLaterRounds`.

**Cost.** A validator that first runs after those rounds, while the others' reports still show the dispute, shows it too but may have no evidence of its own.

Any other long height is covered by [an allowance for each proposer](../consensus/failed-rounds-filled-the-disk.md).

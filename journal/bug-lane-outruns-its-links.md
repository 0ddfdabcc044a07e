# A lane admits more than its links carry (open)

**How it showed.** A validator's clients offered twice what its link carried, in transactions that lived for 30 s. In three spans of 30 s, 114, 104 and then none were ordered in time, though the link could carry about 115 in each.

**Cause.** Credit follows from the network's capacity, and not from the links. With four validators it is 51 MB, and the mesh queues 32 MB for each peer, which a link of under 1 MB a second
cannot send within a transaction's life. The owner lets go of expired batches, which returns their credit, while their bytes still wait in the mesh. So the queue never drains.

**Why it is open.** No fix was built. A lane would have to refuse while the queues to a third of the power are long, and the mesh does not tell it their length.
By reading, refusing once its oldest batch has waited for seconds would not do: a run of faulty proposers could then close every honest lane.

**Test.** `TestALaneAdmitsNoMoreThanItsLinksCarry`, which is expected to fail. It has two real sets of lanes in fake time, and a model of the link.

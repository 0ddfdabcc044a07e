# A bundle got the result of its twin, which halted the chain or was certified

**Found by** a model-run test of the rules at 5083a1bd (rules-1).

**How it showed.** One sender sent three valid bundles whose last legs differed only in the growth that was bought. With powers 4, 3, 2 and 1 the chain stopped with a dispute.
A validator that was a quorum certified a wrong receipt. With four equal powers, others' bundles waited until they expired.

**Cause.** The resolver calls an application again only if its items have changed, and the proposer keeps the branch if that has run the same items. Both used a hand-written comparison,
and `LegGrowth` had been added to the protocol's encoder and not to that. So the proposer reported a result that its application had never computed.

**Fix.** `protocol.SameItems` and `SameSetting` compare the bytes that would be sent, so a new field counts as soon as it is encoded. That encodes each compared item twice; the cost was not measured.

No version of the rules can keep an old wrong result, since it came from a pass that history does not hold. A node that replays such a height dissents there, as it did before the fix.

**Tests.** `TestABundleNeverGetsTheResultOfItsTwin` fails without the fix, with each of four sets of powers. `TestWorkIsReusedForNoRequestThatDiffersInAnyField` varies every field of a request, by reflection.
`TestTwinsThatDifferInAnyOneFieldGetTheirOwnResults` does so for every field of a transaction. The executor's test clusters compute all reused work again, and fail on a difference.
`TestNoSenderStopsTheChain` sends twins to four real validators beside the traffic of `workloads/smoke.json`. With the old comparison planted it fails under equal and unequal powers.
With `-full-traffic`, `TestOthersWaitNoLongerThanWithoutTheHostileSender` runs that workload unchanged, with the sender and without. In one run on three shared cores, none of the others' 1,053 and 1,057 bundles
waited a height beside it, under equal and unequal powers. Without it 19 and 13 waited one or two, so chance decides more than the sender does.
The executor's tests also compute every result again in a serial oracle, which now passes growth and actors too.

# A member read a rival's invoice by dry runs (K31, K32, K33)

A model found it. A wrong serial number was rejected with the right one, and `not_found` against `changed` showed which references exist. With the number, a dry run of `pay` returned what is due, and one of `bid` the leader.

**Cause.** The number was all that stood between a stranger and the object, and it was neither kept back nor hard to guess: it counted up from 1.

**Fix,** under rules 5. Anybody but the creator gets one rejection for a wrong number and for an absent object. With real money the number is 52 bits of a hash of the count, the height, the creator and the whole call. A guess can be tried only at a node, and must have every term right.

| Option | Why it lost |
|---|---|
| Only the buyer may pay an invoice | It ends payments by third parties, and does nothing for lots. |
| A running hash of all creations | A dry run of one's own creation would show it, so a rival's last call could be searched for offline. |
| A secret record that the nodes fill | It is the whole fix, and needs work in the node. Not built. |

**What stays.** A member that guesses all the terms and the height has that confirmed, and a lot has few terms. Objects from before rules 5 keep their numbers. Demonstration money keeps the count, by which scripts and `trial` name their objects.

**Cost.** Up to seven bytes in a record, which count as no growth. A late call on an earlier object is now `not_found` for all but the creator.

**Test.** `TestAStrangerLearnsNothingOfAnObjectWithoutItsSerialNumber`.

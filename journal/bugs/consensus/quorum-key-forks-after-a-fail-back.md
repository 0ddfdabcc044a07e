# A key that is a quorum by itself forked the chain after a fail-back

**Found by** a model that tested fail-backs with real processes, and had not written the code.

**How it showed.** A validator with 80 of 101 moved to a spare, and a payment got its receipt. The first machine then started beside one wiped peer, while the other two were away.
It decided the spare's heights anew, and the same reference paid again with a verified receipt. With 90 of 101 it did so alone after 15 s, if one of `signer/stints.*` was missing.

**Cause.** Such a key waited for over half of the power that it had ever met. A wiped peer's answer counted, although it knew nothing. And the list of those it had met was in the file that was lost.
By reading, the last height of an era was a third way round the wait, since a key may vote there before it is current.

**Fix.** The list is gone. A key that has ever signed waits for over half of all its peers' power, counts no answer without a record, and does so at an era's last height too. An operator's recovery hears all that are not gone, and so needs no such wait.

That was not enough. The same tester then rolled the large peer back to an image and rebooted it. Its record looked whole, and the chain forked within 7 s.
All three holes had one form: the key listed the ways in which a peer can forget, and missed one. It now counts toward the half only a peer that proves with its memo that it has forgotten nothing. Otherwise it must hear every peer, and one with a record.
At first over half had to have their records then too. That halted five of some 3,700 simulated histories, although the one peer that remembered had answered.

The new rule also overlooked the answers that come while the node is still opening, which the old one had counted. A key whose only peer answered then and went down waited for ever, as `TestAValidatorHearsItsWitnessWhileHistoryWaitsForTheDisk` showed.
Such an answer shows stints and statements like any other, so it counts toward hearing every peer, and says whether that peer has its record. It does not count toward the half with memos.

To wait for every peer always would be the strongest rule that any program can have, and would also cover liars with half of the peers' power. But the smallest validator could then halt the chain at each restart of the large one, and all peers together may lie anyway, since they hold under a third.

**Cost.** A power loss of all needs the operator of such a validator if any peer stays off. So does a restart before half of its peers' power has ever started.

**Test.** `TestAKeyThatIsAQuorumByItselfTakesNoLossOfMemoryForAnAnswer` signed 56 to 63 positions twice in each of its first four cases. No test has the last height of an era.

## Several keys

**This is not mended.** Another tester moved two validators with 35 of 101 each to spares, ran 100 heights, and started both first machines while the other 31 were away. They vouched for each other by their memos, and certified a second root.
Those machines see just what they would after a restart beside an absent 31, which must go on. A rule that waits for more would halt every such restart, so it is listed as a limit, and the operator's page says what to do. No test shows it.

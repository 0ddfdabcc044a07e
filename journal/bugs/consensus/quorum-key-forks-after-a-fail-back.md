# A key that is a quorum by itself forked the chain after a fail-back

**Found by** a model that tested fail-backs with real processes, and had not written the code.

**How it showed.** A validator with 80 of 101 moved to a spare, and a payment got its receipt. The first machine then started beside one wiped peer, while the other two were away.
It decided the spare's heights anew, and the same reference paid again with a verified receipt. With 90 of 101 it did so alone after 15 s, if one of `signer/stints.*` was missing.

**Cause.** Such a key waited for over half of the power that it had ever met. A wiped peer's answer counted, although it knew nothing. And the list of those it had met was in the file that was lost.
By reading, the last height of an era was a third way round the wait, since a key may vote there before it is current.

**Fix.** The list is gone. A key that has ever signed waits for over half of all its peers' power, counts no answer without a record, and does so at an era's last height too. An operator's recovery hears all that are not gone, and so needs no such wait.

**Cost.** Such a validator that is restarted before half of its peers' power has ever started now needs its operator too.

**Test.** `TestAKeyThatIsAQuorumByItselfTakesNoLossOfMemoryForAnAnswer` signed 56 to 63 positions twice in each of its four cases. No test has the last height of an era.

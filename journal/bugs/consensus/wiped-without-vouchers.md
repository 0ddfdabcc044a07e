# One validator that never vouched kept a wiped one out for good

**How it showed.** Three of four went on for 1,200 heights, and one of them refused only the asks of the wiped fourth. That one never voted, and the next crash halted the chain.

**Found by.** The review of b06c467, with a test of consensus.

**Cause.** A lost record knew no other bound on what it had signed than a quorum of vouchers.

**Fix.** An honest voucher has not signed more than two heights above its tip. If it builds a decided megablock beyond that, the height was open when the wiped node started.
So once such builders hold a blocking share of the power, the key abstains as usual. [The header names the builder](false-builder.md).

**Tests.** `TestAWipedValidatorComesBackBesideOneThatNeverVouches`, and `spec/check greeting -DBUILDERS`.

**Cost.** Beside such a validator the return takes until a third of the power has built.

**Tried in vain.** The first form allowed a voucher one height above its tip. But a recovered key vouches although it may have proposed in round 0 of the height after, and the model then finds a double signature (`NO_RECOVERED_BUILDER`).

## Still open: the silent validator can choose the builders

**How it showed.** In seed 20411804 one of four rebooted, and did not vote for the 30 s and 58 heights until the run ended. A faulty one ignored its greeting, and every quorum needed that one's vote.
It built 52 of the 57 new megablocks, and one voucher the other five. One of four is no blocking share. Staged in fake time, a rebooted key and a wiped one were both still out after five minutes and 3,000 heights.

**Why the rule cannot just be loosened.** The key would see the same if the voucher that builds were the traitor, the other a laggard, and the silent one honest and far ahead. All those megablocks could then be old, and the key could have voted above them.
The laggard's precommits prove nothing either, since it can add them to a height that was decided long ago.

**What might mend it,** untried: other proof that a megablock is new, such as a batch that the node made after its start. That is a new rule for when a key signs, and needs the model first.

**Remedy and test.** `recover-signer --gone` with the silent validator's name brings the key back. `TestARebootedValidatorComesBackBesideOneThatChoosesTheBuilders` is marked, and checks that remedy.

# One validator that never vouched kept a wiped one out for good

**How it showed.** Three of four went on for 1,200 heights, and one of them refused only the asks of the wiped fourth. That one never voted, and the next crash halted the chain.

**Found by.** The review of b06c467, with a test of consensus.

**Cause.** A lost record knew no other bound on what it had signed than a quorum of vouchers.

**First fix,** since replaced. An honest voucher has not signed more than two heights above its tip. If it builds a decided megablock beyond that, the height was open when the wiped node started.
So once such builders hold a blocking share of the power, the key abstains as usual. [The header names the builder](false-builder.md).

**Tests.** `TestAWipedValidatorComesBackBesideOneThatNeverVouches`, and a search of `greeting`.

**Cost.** Beside such a validator the return takes until a third of the power has built.

**Tried in vain.** The first form allowed a voucher one height above its tip. But a recovered key vouches although it may have proposed in round 0 of the height after, and the model then finds a double signature (`NO_RECOVERED_BUILDER`).

## The silent validator could choose the builders

**How it showed.** In seed 20411804 one of four rebooted, and did not vote for the 30 s and 58 heights until the run ended. A faulty one ignored its greeting, and every quorum needed that one's vote.
It built 52 of the 57 new megablocks, and one voucher the other five. One of four is no blocking share. Staged in fake time, a rebooted key and a wiped one were both still out after five minutes and 3,000 heights.

**Why the rule cannot just be loosened.** The key would see the same if the voucher that builds were the traitor, the other a laggard, and the silent one honest and far ahead. All those megablocks could then be old, and the key could have voted above them.
The laggard's precommits prove nothing either, since it can add them to a height that was decided long ago.

**Fix.** A block holds the precommits of the height below, and its hash covers them, so nobody can add one later. If they include a blocking share that had vouched before it signed there, the block was built after the key's start.
With a polka it shows that its height was then open. Every block holds a quorum's precommits, of which a blocking share is honest, so the faulty cannot avoid this.
Certificates lack those precommits, so the key asks its peers for the valid block of their newest height, on a topic of its own. It asks only while it follows the chain without a quorum of vouchers. The rule about builders is gone.

| Option | Why not |
|---|---|
| A batch that the node has made since its start | A faulty builder leaves it out, and the engine would have to know of lanes. |
| The same test on the proposals that reach the key anyway | A faulty builder sends it none, and the others have decided before it asks. |
| The precommits of the height below in each certificate | It changes what is stored, and about doubles a receipt's signatures. |

Those three were only reasoned about.

**Tests.** In `TestARebootedValidatorComesBackBesideOneThatChoosesTheBuilders` the key leaves at height 5. In one run it voted again at 12, and at 24 where only the silent one builds and sends it nothing.
`TestAnOldBlockDoesNotPassForFresh` stages the laggard. `spec/check greeting -DFRESH -DWIPES=1 -DHEIGHTS=7` holds in 4.5 million states, and signs twice without either half of the rule.
With five heights it also holds, but idly: the rule then bars them all.

# One validator that never vouched kept a wiped one out for good

**How it showed.** Three of four went on for 1,200 heights, and one of them refused only the asks of the wiped fourth. That one never voted, and the next crash halted the chain.

**Found by.** The review of b06c467, with a test of consensus.

**Cause.** A lost record knew no other bound on what it had signed than a quorum of vouchers.

**Fix.** An honest voucher has not signed more than two heights above its tip. If it builds a decided megablock beyond that, the height was open when the wiped node started.
So once such builders hold a blocking share of the power, the key abstains as usual. [The header names the builder](false-builder.md).

**Tests.** `TestAWipedValidatorComesBackBesideOneThatNeverVouches`, and `spec/check greeting -DBUILDERS`.

**Cost.** Beside such a validator the return takes until a third of the power has built.

**Tried in vain.** The first form allowed a voucher one height above its tip. But a recovered key vouches although it may have proposed in round 0 of the height after, and the model then finds a double signature (`NO_RECOVERED_BUILDER`).

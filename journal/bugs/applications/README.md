# Bugs: applications

<!-- Generated by journal/index. -->

- [a-dollar-vetoed-a-release](a-dollar-vetoed-a-release.md): A millionth of a dollar vetoed the release of other assets
- [a-rejection-gave-away-the-serial-number](a-rejection-gave-away-the-serial-number.md): A member read a rival's invoice by dry runs (K31, K32, K33)
- [a-stranger-set-the-first-price](a-stranger-set-the-first-price.md): A stranger set the first provider's price (money-1)
- [an-installed-till-paid-tips](an-installed-till-paid-tips.md): An installed application paid tips of real money (leads-7)
- [anyone-set-an-oracles-price](anyone-set-an-oracles-price.md): Anyone could set an oracle's price on a network with real money (K43)
- [one-issuer-locked-lending](one-issuer-locked-lending.md): One issuer locked every lending market (money-10)
- [orders-that-bound-too-little-or-too-much](orders-that-bound-too-little-or-too-much.md): Orders that bound too little, or too much (money-3, money-4, money-7, money-8, leads-5, leads-6)

# A stranger could keep an issuer's further assets out of all other applications

**Found by** a model-run test of applications at 5083a1bd (apps-9).

**How it showed.** A key without credit issued 1,024 bonds, and deposited one unit of each. Every later bond was rejected there as `holdings_overflow`.

**Cause.** Holdings were bounded, free, and lasted for good.

**Fix.** Under [format 3](../../decisions/format-3.md), 3,072 more are for bundles that buy growth, which the public never pays for. Each costs as much as a row, at the default prices.

**A gap in the fix.** The find's script still failed: its sender is a founder, whose unchanged bundle a stranger without credit could make fail. So a founder needs no growth up to 2,048.
That range is not all of them, or any one founder could close an issuer for good, at no price. Test: `TestOnlyAFounderGetsAHoldingForNothingOnceOthersHaveUsedThemUp`.

**Cost.** An issuer's holdings can take 80 KB of each head, and not 20. About two founders' whole credit still buys them all. A network that sells no growth must first set `growth_price`.

**Test.** `TestOneSenderCannotUseUpAnIssuersHoldings`.

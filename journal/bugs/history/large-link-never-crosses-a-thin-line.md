# A large link never crossed a thin line

**How it showed.** With 100,000 opening balances and 10 Mbit/s, a validator that had missed an amendment kept its line full and never returned.

**Found by.** A model-run stress test at 5083a1bd (stress-1).

**Cause.** A link had 5 s, and eight copies shared the line.

**Fix.** Links come in pieces, each with a time of its own. At most two peers send at once, and the first keeps its place unless the second is twice as fast. To let one more join every 10 s took over four copies on a thin line, and would have let dawdlers fill every place.

Under [format 3](../../decisions/format-3.md) no charter repeats a config, so such a link is small: `TestACharterDoesNotRepeatTheOpeningBalances`.

**Cost.** A round trip for each 256 KiB.

**Tests.** `TestALargeLinkCrossesAThinLine`, `TestPeersThatDawdleDoNotKeepALinkAway`, `TestAnEarlierReleaseSuppliesAWholeLink`.

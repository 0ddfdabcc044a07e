# On a slow network, the heights that order nothing began anew

**Found by** `TestAPaymentSettlesOverSlowLinks`, which failed once at 720fe602.

**How it showed.** With delays of 1.6 s each way, a height takes 20 s. A payment had not settled after eleven of them.

**Cause.** [The guard against a stale time](stale-time-after-a-halt.md) learns that a network is slow, and forgot it after one quick height. But a validator that hears of a height only in its last round, and then builds the next, sees one that seems quick. It then refused work for five heights more. The logs of four runs showed that twice.

**Fix.** It forgets only after three quick heights in a row.

That was not enough: the test failed again at 33f8abca. Doubling took seven or eight heights to pass 20 s, and a height of 31 s then counted as one more pause. So a pause within two heights of the last now raises the wait to 43 s at once. In eight runs the payment then took 80 s each time, where it had taken 120 to 170.

**Cost.** After two halts that are at most two heights apart, a third of up to 43 s goes unnoticed if it comes before three heights have been quick. The bound was 11 s.

**What stays.** The first five heights after a start order nothing. At 5083a1bd the payment took 20 s.

**Tests.** `TestAHeightThatOnlySeemsQuickBeginsNoNewLullOnASlowNetwork` and `TestTwoSlowHeightsInARowShowThatTheNetworkIsSlow`. Each failed before its fix.

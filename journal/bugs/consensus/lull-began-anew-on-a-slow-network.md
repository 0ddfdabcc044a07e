# On a slow network, the heights that order nothing began anew

**Found by** `TestAPaymentSettlesOverSlowLinks`, which failed once at 720fe602.

**How it showed.** With delays of 1.6 s each way, a height takes 20 s. A payment had not settled after eleven of them.

**Cause.** [The guard against a stale time](stale-time-after-a-halt.md) learns that a network is slow, and forgot it after one quick height. But a validator that hears of a height only in its last round, and then builds the next, sees one that seems quick. It then refused work for five heights more. The logs of four runs showed that twice.

**Fix.** It forgets only after three quick heights in a row.

**What stays.** The learning takes seven or eight heights after each start. In that test the first payment takes 120 to 170 s, and took 20 at 5083a1bd.

**Test.** `TestAHeightThatOnlySeemsQuickBeginsNoNewLullOnASlowNetwork`, which failed before the fix.

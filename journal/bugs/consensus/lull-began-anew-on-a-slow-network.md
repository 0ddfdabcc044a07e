# On a slow network, the heights that order nothing began anew

**Found by** `TestAPaymentSettlesOverSlowLinks`, which failed once at 720fe602.

**How it showed.** With delays of 1.6 s each way, a height takes 20 s. A payment had not settled after eleven of them.

**Cause.** [The guard against a stale time](stale-time-after-a-halt.md) learns that a network is slow, and forgot it after one quick height. But a validator that hears of a height only in its last round, and then builds the next, sees one that seems quick. It then refused work for five heights more. The logs of four runs showed that twice.

**Fix.** It forgets only after three quick heights in a row.

That was not enough: the test failed again at 33f8abca. Doubling took seven or eight heights to pass 20 s, and a height of 31 s then counted as one more pause. So three slow heights now raise the wait to eight times the least, or 43 s. In eight runs the payment then took 100 to 125 s, where it had taken 120 to over 240.

A first try raised it at a pause within two heights of the last. A model that read it showed that one halt could do that, so that the next went unnoticed.

**Cost.** After two or three halts with under five quick heights between them, another of up to 43 s goes unnoticed. The bound was 22 s. An expired payment could apply then, and [now cannot](expired-file-paid-while-the-time-was-late.md) beyond three leeways.

**What stays.** The first six or seven heights after a start order nothing. At 5083a1bd the payment took 20 s.

**Tests.** `TestAHeightThatOnlySeemsQuickBeginsNoNewLullOnASlowNetwork`, `TestThreeSlowHeightsShowThatTheNetworkIsSlow` and `TestOneHaltDoesNotPassForASlowNetwork`. Each failed before its fix.

## Again, with heights in flight

Seed 625000012 at 2877b42a made no progress for 225 s. Its links take a second and five of seven validators are faulty, so a height takes 8 s. We first suspected the size of late rounds' cuts, and then the holdings, but the proposers never asked for a cut: they were in a lull.

A proposer builds up to three heights in a burst, and the watch took those for three quick heights. It forgot that the network is slow, and the next slow height began a lull of five.
Now a height counts as quick only if a further decision has dated it. `TestHeightsThatAreBuiltAheadBeginNoNewLullOnASlowNetwork` fails without that. The seed's history is the same through height 16, and then passes.

That world still wastes seven rounds in most heights, since each honest validator's first turns are passed. [That had another cause](used-up-line-passed-everybody.md).

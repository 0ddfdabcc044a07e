# Over a thin link, large chunks and pages were given up just before they arrived

**How it showed.** The simulation draws no slow or thin link in a world that prunes, so no import had been tried on one. In a model of the link, chunks of 1 MiB arrived over round trips of 3 s and over 1.6 Mbit/s.
An import of the largest chunks over 16 Mbit/s, among 25 validators, failed at its second chunk. The pages of four full cuts had not arrived over 8 Mbit/s after six times as long as they need.

**Found by.** The record does not say who found it; it showed in a model of the link, after the review of b06c467 had noted that no import had been tried on one.

**The cause.** A call was given up after a minute, and a chunk after two. All replies share the link, so none had come by then. What is given up is still sent, and the next attempts queued behind it.

**The fix.** A reply has eight minutes, and so has each chunk after the first. No peer gains by that, since another is asked within a minute as before.

**Tests.** `TestAnImportArrivesOverASlowOrThinLink` and `TestPagesArriveOverALinkThatNeedsMinutesForThem`.

**What it cost.** An import that its peers neither serve nor decline any more turns to a newer height after eight minutes, and not two.

**What is left.** An import has four requests, so most neighbours are idle and are asked for copies. The largest chunks then take five times as long as the link needs.
The simulation still draws no such link where nodes prune, since they keep a second of history there, which is less than a round trip.

# An import awaited a pruned certificate for ever, and its application never ran again

**How it showed.** After an application's outage everywhere, the chain went on but ran nothing of it. One honest copy, which every quorum needed, stayed hundreds of heights behind, although its node could replay them.

**Found by.** A sweep of the simulation (seeds 20272424 and 20272936, at 5d8c70d8).

**The cause.** The copy chose a snapshot in place of the replay, and first tried to leap. By the time that had failed, the node had pruned the height that it aimed at. The import then asked the peers for its certificate, with no limit.
The honest ones that said "gone" held too little power to be believed, and the faulty never said it. Only the first chunk had been bounded by the offer.

**The fix.** The offer bounds the certificate too. An import by choice gives way to the replay after 2 s, and one that is a must turns to a newer height.

**The test.** `TestAnImportAwaitsItsCertificateNoLongerThanItsFirstChunk`. Both seeds pass at that commit with the fix.

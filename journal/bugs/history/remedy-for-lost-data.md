# After a third had lost its data, the handbook's remedy could fail, and no node named the height

**The remedy.** "Start the validator that has the height" failed if that one had pruned the start of the chain, and held a third of the power or less. Its word that the first height was pruned was not credible,
and the wiped only said "not yet". So nobody took its snapshot.

**The message.** The minute after which a node names the height began anew with each survey, every 5 s. So a node that was over a window behind, as a wiped one is, never said anything.

**Found by.** The review of b06c467, by trying the handbook's remedy on real processes, and with a test of catching up.

**Fix.** The minute counts for a height. After it, one peer's word is enough for a snapshot, which is verified whoever sends it, and deletes nothing. An archive, and a node whose engine holds the certificate, go on waiting.

**Tests.** `TestANodeTakesASnapshotFromTheOnlyPeerThatHasKeptItsData`, `TestANodeThatIsFarBehindNamesTheHeightThatNoPeerSupplies`, and with real processes `TestTheOthersComeBackFromWhoeverHasKeptItsData`.

**Cost.** One liar can make a node take a snapshot, if nobody has supplied its next height for a minute.

**What stays open.** If no honest node has the height, the chain halts, and no fix is possible. A certificate holds only hashes, so the data cannot be made again. The height's receipts are final and every later state rests on it,
so to go on without it would void them. `TestANodeGoesOnAfterAHeightThatNobodyHas` is expected to fail.

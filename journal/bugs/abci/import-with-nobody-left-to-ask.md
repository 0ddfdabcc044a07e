# An import waited eight minutes with nobody left to ask

**What was seen.** `TestOtherPeoplesApplicationsKeepTheirWordFromInstallationOn` failed once in CI, after two whole runs of the same commit had passed. A wiped validator never became ready.
The end of the output did not say why, so `AwaitReady` now prints the node's phase and its reason.

**Finding it.** We guessed at the fence that a wiped key waits for, since that was new. That was wrong. With the wipe repeated in a loop it failed once in about 70 wipes, and the node was voting and "restoring kv" for good.

**The cause.** An ABCI chunk cannot be checked, so the node first has validators confirm its digest, and then fetches it. A peer that serves other bytes is passed over.
The plan of an export starts at the application's newest snapshot, so all peers turn to another plan at the same moment. If that falls between the two steps, every peer is passed over, and the search has nobody to ask until its timeout of eight minutes.
ee4f8228 has the same code.

**The fix.** After a mismatch the node has the digest confirmed again, and starts a new import if it has changed. In 180 further wipes that happened at 7 of them, and none hung.
A liar can so cause one more round of digests for each chunk that it is asked for, and it is asked last from then on. `TestAnImportEndsIfItsPeersTurnToAnotherSnapshotAfterConfirmingAChunk` hangs without the fix.

Giving up once no peer is left would have been simpler, and wrong: one dead peer is never passed over, and would keep the search going.

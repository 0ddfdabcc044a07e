# A node halted before its applications had saved the halt height

**How it showed.** An application that saved every 20 s, and passed `conform`, came back below its `rules_from` on every validator after an upgrade. No peer had a snapshot, and the new program could not replay.

**Found by.** The review of b06c467, with a test of an upgrade.

**Cause.** The node waited for the commit of the halt height, and the protocol let an application be durable far below that for any time.

**Fix.** The node waits until Info calls the halt height durable. The protocol requires that within a minute of a commit, whether or not another follows. `conform` waits for it, kills the copy, and looks.

**Tests.** `TestANodeHaltsOnlyOnceItsApplicationsHaveSavedTheHeight`, `TestAnApplicationThatNeverSavesIsFound`.

**Cost.** A halt, and `conform`, take up to 7.5 s longer with the kit, and up to a minute with others.

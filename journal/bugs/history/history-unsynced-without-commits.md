# While no application committed, a power loss took heights

**How it showed.** With every application down for over 2,048 heights, a power loss left history at a height whose successor the engine no longer held. On all validators at once, no later height could have been run.

**Found by.** The review of b06c467, with a power loss in a test of the feed.

**Cause.** Only an application's commit synced history, and the engine keeps only so many certificates that history has not released.

**Fix.** The feed syncs history when 512 heights are unsynced.

**Test.** `TestAPowerLossWhileNoApplicationCommitsTakesNoHeight`.

**Cost.** One sync every 512 heights, and only while no application commits.

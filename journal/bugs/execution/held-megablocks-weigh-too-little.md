# Megablocks that were held for a lagging application counted for a small part of what they kept

**How it showed.** The table of costs gives those megablocks a weight of 320 MB. Three kinds escaped it, when staged on the executor:

| The megablock | Keeps | Counted for |
|---|---|---|
| Is read from history, and has one single in a dense batch | 5 MB | 400 bytes |
| Runs 200 late bundles of 16 legs | 0.7 to 0.8 MB | 0.08 MB |
| Has just been applied, and runs 200 late bundles with memos of 4 kB | 0.9 MB | 0.08 MB |

So only the limit of 128 megablocks held. While one application is down and another replays, a faulty proposer's full cuts could by arithmetic have taken 128 times 175 MB. It was not staged with whole nodes.

**Found by.** The record does not say who found it; it showed when a row of the table of costs was staged on the executor.

**Cause.** Applying and reading each had a sum of their own. Reading left out the cut's batches, although one transaction keeps its whole batch. Applying left out late bundles. Neither counted the legs and purses of the tasks, or the transcript.

**Fix.** Both use one weight, which has all of these. A height that is read counts its batches only if it needed them. The late bundles above take 1.1 to 1.5 times that weight.

**Tests.** `TestAMegablockThatIsReadFromHistoryCountsItsBatches` and `TestLateBundlesAreHeldByTheirWeight`.

**Cost.** Fewer large megablocks are held or read ahead, so an application that lags behind such heights reads more of them from the disk. No format changes.
A driver gets what it has read whether or not that is then held, so none waits for room. But heights that weigh over 27 MB are not read ahead, and each application that lags behind a run of them may read every one for itself.
That was already so for full cuts of singles.

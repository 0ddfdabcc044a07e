# A copy whose calls were slow stayed behind after a restart

**How it showed.** An application was busy for 90% of the time, and a validator was away for 20 s. Its copy was 170 heights behind after 90 s, and 147 after 330 s.

**Found by.** A model-run stress test at ee4f8228.

**Cause.** A leap had to skip 16 MiB of history, and a replay was taken to need 2 ms a height. Only an application that cannot leap was timed, and its timing began anew whenever two checkpoints were over 10 s apart.

**Fix.** Every replay is timed, from one offer of the copy to the next, for as long as the copy has not run out of heights. It leaps once 10 s of that show that the leap would save 3 s. The bound in bytes stays, since it decides before anything has run.

**What went wrong first.** The first fix trusted one second of replay. After a crash of all validators every copy starts at once, and that second is slow. Copies that were 50 to 120 heights behind then leapt to the tip, in 0.4 to 1.3 s,
while the others replayed as much in about the same time. Reads 20 to 50 heights back, which those nodes had served before the crash, were `PRUNED`, and the audit failed in two runs of two.
We considered landing such a leap 64 heights short of the tip. But the copy above gains a height in about 10 s, so it would have stayed behind for another ten minutes. A leap now waits for the same 10 s of evidence as a snapshot.

**Cost.** The copy first replays for 10 s, and on to its next checkpoint, which is up to 64 heights. If it then leaps, it answers no read at the heights that it has skipped, as after any leap.

**Tests.** `TestACopyLeapsOverHeightsThatAreSmallButSlowToRun`, `TestTimeInWhichACopyMayHaveBeenIdleIsNoPartOfItsPace`, `TestTheSlowStartOfAReplayIsNoGroundForALeap`.

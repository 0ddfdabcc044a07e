# A copy whose calls were slow stayed behind after a restart

**How it showed.** An application was busy for 90% of the time, and a validator was away for 20 s. Its copy was 170 heights behind after 90 s, and 147 after 330 s.

**Found by.** A model-run stress test at ee4f8228.

**Cause.** A leap had to skip 16 MiB of history, and a replay was taken to need 2 ms a height. Only an application that cannot leap was timed, and its timing began anew whenever two checkpoints were over 10 s apart.

**Fix.** Every replay is timed, from one offer of the copy to the next, for as long as the copy has not run out of heights. It leaps once a second of that shows that the leap would save 3 s. The bound in bytes stays, since it decides before anything has run.

**Cost.** The copy first runs to its next checkpoint, which is up to 64 heights.

**Tests.** `TestACopyLeapsOverHeightsThatAreSmallButSlowToRun`, `TestTimeInWhichACopyMayHaveBeenIdleIsNoPartOfItsPace`.

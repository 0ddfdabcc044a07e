# A failed read was told to peers as a pruning, and an archive skipped those heights for good

**How it showed.** Reads of `data/batches` failed for five seconds, as they do for want of a file descriptor. If that befell all validators, an archive two seconds behind took several snapshots, although nobody had pruned anything.
If it befell the only validator that still had the archive's next height, the archive took one within a second. Either way it never had the states of the heights between.

**Found by.** A tester of the promises, with real processes, first in a random run and then with injected read errors.

**Cause.** There were three. `Logs.Get` reported only the last log's error, so a failed read looked like an absent entry. The server answered both with "gone", on which a backfill and a mend give up too.
And an archive asked only whether every validator was in reach, not what each had answered.

**Fix.** `Logs.Get` keeps the failure, and the server fails the call, as it does when its database cannot be read. A search that gives up says whether some validator has answered neither "gone" nor "not yet".
An archive treats such a validator as one that is away, and goes on asking for up to ten minutes. Each peer [now has its own ten minutes](archive-skipped-at-a-failure.md).

**Tried in vain.** The first two changes alone do not help where the others have really pruned, since the word of a third ends the search.

**Tests.** `TestAFailedReadTellsNoPeerThatAHeightIsGone`, `TestAnArchiveSkipsNothingThatAValidatorFailsToRead`.

**Cost.** A validator that is connected but hangs, or whose read fails for good, delays an archive's snapshot by ten minutes, as one that is away does. One that hangs [now costs more](slow-peer-taken-to-have-pruned.md). No format changes.
A backfill and a mend still take the word of a third that has really pruned, whether the rest are away or cannot read, or one faulty validator could hold them for ever. The backfill asks again later.
A mend [now waits a little first](passing-read-error-taken-for-damage.md), and [so does a backfill](backfill-ended-over-a-failed-read.md).

# A backfill for an application that was down filled the disk, and stopped the node

On an emptied disk an application that is down may need every height, so the backfill went beyond the retention. Beside an archive it fetched the whole chain, until the node stopped.

**Found by.** The record does not say who first saw it: the handbook admitted it, and the review of b06c467 listed it.

**Fix.** Beyond the retention it pauses once the free space is down to a quarter of history's size, or to 2 GiB. `status` gives the reason, and does not call the backfill done, so nobody empties the next disk.

We did not bound it by the retention, or by what a running application asks for. If the application is down everywhere, those heights may be its only way back, and replacing the disks in turn would lose them.

**Test.** `TestABackfillBeyondTheRetentionLeavesTheNodeRoom`.

**Cost.** A gap that would only just have fitted now waits for a larger disk. New heights [still fill the rest](history-grows-in-an-outage.md) if the application stays down.

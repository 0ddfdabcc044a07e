# A history failed as `INTERNAL` over a file that could have been made again

**Found by.** The test of faults during an upgrade, [in 2 of 8 runs](../../runs/losing-a-receipt.md) (K95).

**How it showed.** `GetHistory` said `INTERNAL`, while the other reads went on. It ended once the test froze the node before it took the disk away.

**Cause.** With the disk taken 100 ms before the kill again, one of two runs showed it, and the node logged an input/output error in opening a file of `data/activity`. The upgrade has no part in it.
A history opens such a file for each call, where other reads find their data in memory. Only a file that was missing or wrong counted as damaged, so a bad sector there would have failed histories for good.
A history also failed if a batch could not be read, although the node had it in memory.

**Fix.** A file of the index that cannot be opened or read is made again, and the call is `HEIGHT_NOT_REACHED` meanwhile. A lack of descriptors does not count. A batch is taken from memory if it is there.
A read of transactions that are only on a disk that fails is still `INTERNAL`, which is that code's meaning: the other run showed it for a megablock.

**Tests.** `TestAFileOfTheIndexThatCannotBeReadIsMadeAgain` and `TestAHistoryIsServedFromMemoryIfItsBatchesCannotBeRead`.

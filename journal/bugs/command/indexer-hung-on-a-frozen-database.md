# The indexer hung on a frozen PostgreSQL

Found by a model-run test at 5083a1bd (books-14).

Two minutes after a standby had taken over it had neither written nor warned.

**Cause.** A write had no deadline.

**Fix.** A write, or a read of the progress, has 30 s. A write's doubles each time that it runs out, so a slow database still gets any megablock.

**Test.** `TestAnIndexerLeavesAFrozenWriteAndAwaitsASlowOne`.

# A ledger stayed down after its accounts file was restored

**How it showed.** A node with a damaged or missing `accounts.bin` was upgraded, and nothing named the file. When rules 2 began, its ledger went down with "copy it from another node". Doing so changed nothing.

**Found by.** A model-run test of the fixes at c7720886 (chisel-2).

**Cause.** Rules 2 need the count of repeated accounts. The kit took it once, at the start, and silently kept the error.

**Fix.** A count that failed is taken again by each execution that needs it. The ledger's log names the file at the start. The count unmaps the file, so that tries do not add up.

**Cost.** Each try hashes a damaged file again. That copy still waits under rules 2 until the file is back: its state does not show the repeats, and a guess could give another root than its peers'.

**Test.** `TestALedgerNamesABadAccountsFileAndGoesOnOnceItIsBack`. The wait stays a known issue, shown by `TestALedgerRunsRules2WithoutItsAccountsFile`.

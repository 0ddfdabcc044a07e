# A ledger stayed down after its accounts file was restored

**How it showed.** A node with a damaged or missing `accounts.bin` was upgraded, and nothing named the file. When rules 2 began, its ledger went down with "copy it from another node". Doing so changed nothing.

**Found by.** A model-run test of the fixes at c7720886 (chisel-2).

**Cause.** Rules 2 need the count of repeated accounts. The kit took it once, at the start, and silently kept the error.

**Fix.** A count that failed is taken again by each execution that needs it. The ledger's log names the file at the start. The count unmaps the file, so that tries do not add up.

That copy still stopped under rules 2 until the file was back: its state does not show the repeats, and a guess could give another root than its peers'. Three changes end that.

- A genesis of format 3 has no repeats, since validators found no chain on one that has. Its ledger counts nothing.
- A node of an older network checks the file at each start, and fetches it from its peers if the hash is wrong.
- Until a ledger has counted, it offers only rules 1. So `status` leaves it out of its motion, and `amend` refuses that motion unless a quorum has the file, and so can supply the rest.

**Cost.** Each start on an old network reads the file once. A repair holds it in memory. Each try of the ledger hashes a damaged file again. If no node has the file, the ledger stays under rules 1.
A ledger that began without the file offers rules 2 from its next start, or when they take force.

**Tests.** `TestALedgerNamesABadAccountsFileAndGoesOnOnceItIsBack`, `TestANewNetworksLedgerRunsRules2WithoutItsAccountsFile`, `TestALedgerOffersRules2OnlyOnceItHasItsAccountsFile`, `TestALedgerWhoseAccountsFileIsDamagedRunsRules2ByAPeers`.

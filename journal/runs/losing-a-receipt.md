# Trying to lose a receipt, with real processes

A model that wrote none of catching up read history, the leap, the backfill and the kit's store, and then struck real nodes during each of them.
**No receipt was lost, and none read as unknown or changed.** Accounts' histories did read as absent: [that, and two bugs of its kind](../bugs/history/history-without-its-beginning.md), are mended.

## Method

Each node's data lies on an ext4 image. A power loss freezes the node, shuts the file system down without a flush, kills the processes and erases the memo.
Meanwhile four clients ask the struck node about payments that have receipts: the receipt with its outputs, byte for byte; a page of the payee's history; the megablock; and the balance at that height.
It may refuse, but an answer must be whole. Once it says that it is back, it must give every receipt and the whole history.

| Test in `e2e/disk` | What happens |
|---|---|
| `TestNoReceiptIsLostByFaultsDuringAReturn` | Four validators in turn return with an old or an empty disk, two of them with their states in pages. Each fails up to four times: as it jumps, leaps or imports, and backfills. Two readers follow that node alone. At the end all four lose power. |
| `TestFaultsDuringAnUpgradeLoseNothing`, and the same for an archive | be37683 makes and uses a network of one. The first starts of this release, which move its states to pages and adopt a charter, are cut off later and later. |

## Runs after the mends

The machine had 32 cores and a load of 150 to 500, so the timing varied widely. The load was six payments in flight, among 20,000 accounts.

| Run | Faults | Result |
|---|---|---|
| Returns, `-rounds 4 -extreme-seed 0`: each disk replaced four times | 49 | Passed |
| The same, twice round, edited so that two validators were archives and had to prove every seventh past balance | 25 | Passed |
| Upgrades, 12 homes | 298 | Passed |

The 74 faults of the returns were 28 power losses, 25 kills, 12 losses of the ledger's directory and 9 of history's. Ten came before or after the moment that they aimed at. The clients got 42,000 answers and 48,000 refusals.

## Failures that were the tests' own

- **Both applications stayed down after a power loss.** The test had copied a backup without a sync, and the power failed before they had opened it. Tried alone, that left a damaged ledger in 33 of 37 tries, and with a sync in none of 31. The ledger then says so, and names the remedy.
- **`GetHistory` said `INTERNAL`,** in 2 of 8 upgrades. We think that the node outlived its disk by a moment: since the test waits for every thread to stop, none of 12 has.
- **The last height before an upgrade read as pruned,** in 1 of 8. The former ledger seems to have stopped before committing it, and the replay then passed over it. The test now reads it first. A halt height waits for that too.

## Not tried

Full load, ABCI applications, followers, a retention that prunes during the return, two nodes returning at once, and a disk that reorders or tears writes within a file. On a busy machine the upgrade's faults all come before the conversion ends.

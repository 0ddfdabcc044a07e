# Validators forgot a listed archive with their disks, or at an upgrade

**Found by.** A model-run test of the operator's tools at 5083a1bd (operator-2).

**How it showed.** An archive was away while the validators were upgraded from be37683, or got new disks. They pruned on, and the receipts of that time were on no node.

**Cause.** A follower without a stored claim counted as no archive.

**Fix.** History also stores which followers have said that they are none. Any other listed follower claims everything until it is heard. A plain follower repeats its word every ten seconds, since it cannot tell when a validator has a new disk.

**Cost.** A follower that is listed and never connects now stops pruning, with the same alarm as an absent archive. [The design of claims](../../decisions/archive-claims.md) had rejected that; losing receipts is worse.
`testnet` lists followers that may never be started, and knows that none has run. It says so in `data/history/UNSTARTED`, which a new store takes once and removes.

**Not taken.** A list of archives in `config.toml` is empty in every existing home, and a file beside `data/` is lost with the machine.

**Tests.** `TestAListedFollowerCountsAsAnArchiveUntilItIsHeard` and `TestEveryReceiptStaysOnSomeDisk`.

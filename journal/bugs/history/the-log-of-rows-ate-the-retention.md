# The log of rows counted against a retention by size, so receipts were pruned in its place

**Found by.** A model that tested the operator's tools at 4d36357a (ops-6).

**How it showed.** With 300 MiB and 6,000 transfers a second between accounts with rows, a validator's receipts went from 107 s to 10 s in seven minutes.

**Cause.** The pieces of rows and of idempotency keys stay for ten minutes or more, whatever is pruned. History counted them in its size, and put their bytes down to the heights.

**Fix.** The size that counts leaves out what the database estimates for that range of keys. The handbook lists the log of rows beside the keys, as room beyond the retention.
The pieces could also go sooner, but a peer that fetches a snapshot slowly needs them, and the keys' pieces would still have counted.

**Cost.** `data/` can be larger by those pieces: by arithmetic up to 2.7 GB at 30,000 transactions a second.

**Test.** `TestThePiecesOfRowsAndKeysCostNoHeights`.

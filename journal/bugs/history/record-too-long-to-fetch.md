# A height's record could be too long for any node to fetch

**Found by** a model-run reading of history after 5083a1bd. It was not staged on real nodes.

**How it would show.** No snapshot or backfill could pass a height whose record has over 32 MiB. That takes about 400 rows with 4,096 granted ranges, or about 70,000 fragmented ones, changed by one height.

**Cause.** The bound on a fetched record was older than rows, and ordering had none.

**Fix.** `order.MaxRecordBytes` allows for every row that the genesis's window admits. Under charter format 3, all rows together can be granted 2^20 further ranges, so that bound holds.
A budget for each height was the first idea. But a height must give back the references of all bundles that expire at it, and cannot refuse or put off those.

**Cost.** A council can give 4,096 ranges to 257 accounts, and no more. A lying peer can make a node hold 81 MiB for one record with the default window, where it could 32.
A council under format 2 can still grant more.

**Tests.** `TestNoGrantMakesARecordTooLongToFetch` and `TestARecordIsReadAlthoughItIsLongerThanACut`.

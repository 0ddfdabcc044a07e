# Small transactions on one large record took gigabytes

**Found by** a model-run test of resources under stress at 5083a1bd (stress-3).

**How it showed.** 10,000 singles on a record of 200,000 bytes took 6 GiB. With less, the application was killed at each restart, on the same ordered work.

**Cause.** A draft kept the bytes of every write, so that it could be rewound to any item.

**Fix.** No node rewinds singles. After each, a draft whose overridden bytes exceed 1 MiB and half of it copies the rest into a new layer. A rewind to an item among those fails, and `conform` now rewinds only legs of bundles, as a node does.
Bundles keep every write. The proposer's budget of time bounds those, and a faulty proposer's are not bounded.

**Cost.** At most one more copy of each byte that is written. Results and roots are unchanged.

**Test.** `TestASegmentsMemoryFollowsItsRecordsAndNotItsWrites`.

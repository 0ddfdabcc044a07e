# A call of an unknown method cost far more than its size

**How it showed.** 190 calls a second, each of 130 kB and from a key without money, kept the ledger behind for good, so that no bundle which touches it ran.

**Found by.** The review of b06c467, by flooding a real validator.

**Cause.** The kit built a list of the call's 65,000 arguments only to choose between `malformed` and `unknown_method`. That took 8 ms and 11 MB, which the meter does not count.

**Fix.** It walks the arguments without keeping them. No result has changed, and it costs nothing. Known methods stop at the first argument that does not fit, and none of the twelve uses `Leg.Args`.

**Test.** `TestACallOfAnUnknownMethodCostsAboutItsSize`.

# A flood of large replies took a node's memory without bound

**How it showed.** Six floods from a thousand addresses took a validator from 83 MiB to 21 GiB resident in a minute. Two of them asked for a megablock of a few megabytes, by `GetMegablock` and by `StreamMegablocks`, and read nothing.
Every receipt and read of the run was right.

**Found by.** The record does not say who found it; it showed in a test that floods real nodes and checks what their clients got.

**Cause.** The node's codec encoded each reply into a new buffer, so that a small reply never holds a large one's. Connect then put that buffer, if it had at most 8 MiB, into a `sync.Pool`, from which
nothing took it again. A pool's contents outlive one collection, so all that was sent since the last counted as alive, and the next was put off until three times as much. The live heap went 62, 188, 564, 1,565 MB.

There was a second hole. A reply's bytes were claimed when they were written, and on a stream or in gRPC a prefix of five bytes is written first. A client that did not take even that held a reply which was counted nowhere.

**Fix.** Connect now gets one byte in each reply's stead, and `apicodec.Handler` writes the reply in place of that, in one piece with its prefix.

The live memory then stayed near 1 GiB, the sum of the API's bounds, which the collector let grow to 3,739 MiB resident. So the node also has a soft limit, of 2 GiB or one and a half times what is alive, whichever is more. Twice was too much: 2,370 MiB.
The same flood now peaks at 2,080 MiB. With three validators and the flood on four cores, payments still stopped for up to 28 s, and 16 s without the limit.

The limit also counts the gaps between live objects. At first it left no room for them, so a heap with 895 MiB alive in 2,775 MiB of spans was collected without a pause: 27 times for 441 MiB allocated.
It now stays above them, and the same heap is collected 7 times for 2,000 MiB.

Requests and the client are not affected, by reading: each of their buffers is taken from the pool that it is put into. The application protocol does not use Connect.

**Tests.** `TestRepliesThatHaveBeenSentHoldNoMemory`, `TestAReplyIsWrittenTogetherWithItsPrefix`, `TestRepliesAndErrorsArriveWholeInEveryProtocol`, `TestTheMemoryLimitLeavesRoomInAFragmentedHeap`, and with `-long` the flood itself, `TestMixedFloodsFromManyAddressesStayWithinTheStatedMemory`, which alone shows the limit.

**Cost.** A node with over 0.7 GiB alive collects more often, and from 1.3 GiB on four times as often. `GOGC` or `GOMEMLIMIT` overrides it. What it costs in throughput was not measured.

**What will not do.** `MarshalAppend` balances the pool, but lets a small unread reply hold a large buffer.

# A flood of large replies takes a node's memory without bound

This bug is open, and no fix has been tried.

**How it showed.** Six floods from a thousand addresses took a validator from 83 MiB to 21 GiB resident in a minute. Two of them asked for a megablock of a few megabytes, by `GetMegablock` and by `StreamMegablocks`, and read nothing.
Each of those two alone passed 2.3 GiB within seconds. The other four together reached 1.3 GiB in 14 s. Every receipt and read of the run was right.

**Cause.** The node's codec encodes each reply into a new buffer, so that a small reply never holds a large one's. Connect then puts that buffer, if it has at most 8 MiB, into a `sync.Pool`, from which
nothing takes it again. A pool's contents outlive one collection, so all that was sent since the last counts as alive, and the next is put off until three times as much. The live heap went 62, 188, 564, 1,565 MB.
The budget for reads does not slow this, since each new address has its first reads free.

By reading there is a second hole. `call.Write` releases the turn and the claims of a reply at its first write, and then claims only the bytes of that write. On a stream, and in gRPC, that is a prefix of five bytes.
An evicted or waiting reply is likewise counted nowhere until its claim is granted.

**What will not do.** `MarshalAppend` balances the pool, but lets a small unread reply hold a large buffer. The encoded reply must stay out of Connect's pool altogether.

**Tests.** `TestRepliesThatHaveBeenSentHoldNoMemory` shows the cause, and `TestMixedFloodsFromManyAddressesStayWithinTheStatedMemory`, with `-long`, the flood. That one relents at the bound, and still takes about 5 GiB.

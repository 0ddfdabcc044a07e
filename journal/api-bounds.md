# What a stranger can hold of a node

## The problem

The API bounded a message (512 KiB) and the calls under way (8,192), and nothing bounded their product, or what a message became once decoded. Two bytes make an
empty member of a list. An attack from outside took gigabytes of a validator with one connection, and of a client with one reply. Eight connections
of streams that waited for height 2^60 held every place, and `/readyz` answered 429.

Peak resident memory, one run each, on a network of one validator over loopback. The node starts at about 60 MiB.

| Attack | Before | After |
|---|---|---|
| 1,000 `GetReceipts` on a connection, each 510 KiB of empty IDs, ended at one moment | 3,692 MiB; honest p99 4.8 s | 153 MiB; 125 ms |
| The same on three connections | not run | 287 MiB |
| 8,000 `Submit` calls of 127 KiB, each lacking its last byte | 2,730 MiB | 317 MiB |
| 1,024 submit streams, each within a batch of 500 KiB | 1,077 MiB; a payment gave up | 593 MiB; it settled |
| 8,192 streams from height 2^60 | 422 MiB; nothing answered | 127 MiB; all answered |
| To the command, which retries for 6 s: a query's reply, 16 MiB of empty reads | 817 MiB | 178 MiB |
| A megablock, 64 MiB of empty parts | 3,363 MiB | 537 MiB |
| An error, 16 MiB of empty details | 1,284 MiB | 64 MiB |
| To the Go client, once: a megablock of 255 MiB, as dense as is now allowed | not run | 925 MiB |

## Decoding

- **A limit on each list** is exact, but a megablock's lists have no small limit, and a list added later would have none.
- **Parsing by hand**, as the application protocol does, would be needed for JSON too.
- **One rule for every message**: what its members would take in memory may not exceed its own size and a slack. The codec walks the bytes with the schema first,
  without allocating. This was built, and the node and the client share it. The handlers keep their exact limits, and their better errors.

A codec was not enough. Connect decodes errors, and the envelope that ends a stream, by itself and from JSON: 130 bytes allocated for each that was sent. So the client
bounds those as they arrive, and the node takes no such envelope. Speaking gRPC would have put errors in trailers, which are bounded, but `trial`'s lying
validator rewrites only the Connect protocol, and would have stopped lying without a word.

## Sharing

- **A semaphore of bytes** bounds memory, and hands the attacker a lock: state a length, and send nothing.
- **A cap for each host** must be low to help, and a gateway, or `trial`, is one host with all the load.
- **Deadlines** alone only make the attacker come back every ten seconds.
- **Take it back.** Anyone may use all of a pool. When it is full, the host with the most loses its oldest claim, and within a host the connection does. This was built,
  as `internal/fair`, for places, request bytes and unread replies alike. The newcomer waits until the evicted call has really gone, so the bound is on memory and not on bookkeeping.

Ties go to the newcomer. With more honest connections than places, they therefore push each other out in turn. The other choice lets as many idle connections lock the door for good.

Turns at history and at the applications stay semaphores, since the node itself ends them. A megablock's turn used to last until the client had read it, so 16 unread replies
refused everyone else's. It now ends when the megablock is built.

## What we had not expected

- HTTP/2 writes the last 4 KiB of a reply after the handler returns, so a client with no window holds a goroutine that nothing counts. Every call now flushes while it
  has its place, and a refusal needs a place too.
- A stream's unsent refusals were counted, up to 262,144. But those of malformed transactions can each have their own message, so they are now weighed.
- At first an evicted write had a quarter of a second's grace. A test of 300 unread replies then took 8.9 s, nearly all of it newcomers waiting. Only an error written after the eviction has it now.

## Cost

`BenchmarkStart`, at 40,000 transactions a second through one stream with the client and the chain in the same process, took 4.9 to 5.6 s of CPU before and 5.3 to 5.4 s after,
in three runs each, and allocates 4% more bytes. A context with a deadline for each batch was 5% of `BenchmarkWay`, whose batches are tiny, so a batch has a plain timer.

Still unbounded in sum: receipts of old transactions that wait for streams which read slowly. Each stream's are bounded, and eight lookups at a time make them.

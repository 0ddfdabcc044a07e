# What a stranger can hold of a node

The API now uses [another HTTP/2 server](../bugs/api/header-table-crash.md), a large megablock [comes in pages](../bugs/api/megablock-too-large-to-read.md), and members have [places of their own](../bugs/api/strangers-crowd-out-members.md). The rest stands.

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
  as `internal/base/fair`, for places, request bytes and unread replies alike. The newcomer waits until the evicted call has really gone, so the bound is on memory and not on bookkeeping.

Ties go to the newcomer. With more honest connections than places, they therefore push each other out in turn. The other choice lets as many idle connections lock the door for good.

Turns at history and at the applications stay semaphores, since the node itself ends them. A megablock's turn used to last until the client had read it, so 16 unread replies
refused everyone else's. It now ends when the megablock is encoded.

## What we had not expected

- HTTP/2 writes the last 4 KiB of a reply after the handler returns, so a client with no window holds a goroutine that nothing counts. Every call now flushes while it
  has its place, and a refusal needs a place too.
- A stream's unsent refusals were counted, up to 262,144. But those of malformed transactions can each have their own message, so they are now weighed.
- At first an evicted write had a quarter of a second's grace. A test of 300 unread replies then took 8.9 s, nearly all of it newcomers waiting. Only an error written after the eviction has it now.

## Cost

`BenchmarkStart`, at 40,000 transactions a second through one stream with the client and the chain in the same process, took 4.9 to 5.6 s of CPU before and 5.3 to 5.4 s after,
in three runs each, and allocates 4% more bytes. A context with a deadline for each batch was 5% of `BenchmarkWay`, whose batches are tiny, so a batch has a plain timer.

## The second attack

Someone who had not written these bounds then attacked them. The pools held. What failed lay around them, in what the libraries do before and after a handler.
The memory is that of a test's process, which holds the attacker too, in one run each.

| Attack | Before | After | Mend |
|---|---|---|---|
| 1,000 `OPTIONS *` on each of some 400 connections | 7,471 MiB, for ever | 228 MiB | net/http answered these itself. They now come to the gate. |
| The same, with a header that HTTP/2 forbids | 3,666 MiB, for ever | 1,512 MiB, for 2 s | net/http still does, so every stream is born with a deadline, which the gate lifts. |
| Calls for a megablock of 4 MiB, as JSON | 1,528 MiB for 400 | 568 MiB for 800 | Building is quick and encoding is not, so the turn covers both. |
| 4,000 `GetReceipts` of 256 IDs | 896 MiB | 297 MiB | A reply claims its memory before it is made. |
| 48 unread replies of 10 KiB, each after a large one | 110 MiB | under 24 MiB | Each sat in the large one's recycled buffer. A node no longer encodes into those. |
| 32 streams that Connect refuses, and 3 MiB sent on each | 98 MiB | under 24 MiB | The body is closed before the refusal is written. |
| Eight hosts abandon 80,000 calls a second, for 3 s of simulated time | another's call waits 8.6 s | under 1 s | A rate limiter keeps a cancelled turn. Calls now queue before it. |

Receipts that wait for slow streams are now weighed, and when they reach their bound the host with the most loses a stream. They do not use a pool, because history announces
them under a lock, where nothing may wait. Each also keeps its sub-block's results alive. Weighing those would count one sub-block once for every honest stream, so that has a deadline instead.

The last eighth of the receipts that may be owed was meant for streams with little. But each new stream got a share by the number open then, and the shares add up to more than the
eighth: a few streams of duplicates took every place. Now the largest give way there too. Those duplicates were also a list, which each refusal searched under the lock that
history's writer needs: with 200 streams of 4,096 copies, refusing one batch held it for 8.3 s on a loaded machine. They are now counted by stream, and it takes 0.3 ms.

A codec's error goes to the client past every interceptor, and so had no code. The codec now marks the message, and an interceptor refuses it. Decoding at the gate as well would
have cost every request twice.

## The third attack: before the gate

Every bound so far began in a handler. But net/http makes a request and a goroutine of every 14 bytes, far quicker than a handler can refuse them. One host took a validator past 9 GiB with 21 MB of
well-formed requests. We had mended the scripts that we knew, and left the class open: whatever net/http holds before a handler runs, or after it.

| Option | Verdict |
|---|---|
| Small limits: connections times streams | 20,000 requests would be 512 connections of 40 streams. A gateway on HTTP/1.1 needs thousands of connections, and each would still buffer its window of 4 MiB. |
| A limit on the bytes read each second | 14 bytes a request and 50 MB/s for an honest stream leave no rate that suits both. |
| The API in a process with a memory limit | The node would live, but every receipt would cross a process, and anyone could still end the API. |
| **A door before net/http that reads the frames' headers** | Built, as `api/door`. It needs nine bytes of each frame, in both directions, and TLS moves into it. |

The door gives a request its place before its headers are decoded, and takes it back when the handler has returned *and* the stream has ended. Either alone is too early: a reset leaves a handler running,
and a handler that has returned leaves a goroutine waiting to write. It lets one request at a time through each connection, which is how a handler finds its place, since net/http tells it no stream's number.
That also covers the requests that net/http refuses by itself, for which we had said that there was no hook. The window updates that net/http writes say how much of the bodies it has handed on, so the door keeps
the rest in the kernel: the window stays at 4 MiB, and a connection buffers 48 KiB.

Peak resident memory of a network of one validator on four threads, over loopback, in one run each of 14 s. The attacker dials again whenever it is hung up on. The chain made at least 7 heights a second in each.

| Connections, and what each sends | Before | After |
|---|---|---|
| 200: 1,000 whole calls | 1.0 GiB | 0.95 GiB |
| 1,500: the same | over 9.3 GiB | 0.97 GiB |
| 4,000: 1,000 calls whose bodies never come | over 9.4 GiB | 1.7 GiB |
| 1,000: 200 calls with 440 empty headers | 8.2 GiB | 0.3 GiB |
| 4,000: 300 calls with as many headers as fit, and no window for replies | not run | 1.6 GiB |
| 4,000: 1,000 calls, each reset at once | not run | 0.4 GiB |
| 4,000: a header that HTTP/2 forbids, and 4 MB of body | not run | 0.35 GiB |
| 4,000: pings, and it reads nothing | 0.8 GiB | 0.4 GiB |
| 4,000: 2,000 unfinished headers of HTTP/1.1 | not run | 2.3 GiB |

Those runs had a rate of 20,000 calls a second, as before, and that took all four cores: a call costs 150 to 200 µs on that machine, and we had guessed 50. A refusal costs as much. The rate is now half that.

The door replaced the pace of calls, which had been three limiters in a row with a queue before each, and the pool of refusals. A stream's inbox and its refusals had a rule of their own for sharing, and now use pools.

Dry runs leaked in the same way, around a call and not in it. A cancelled call lost the list of versions to release, and a cancelled reply the name of a new one: a quiet application grew by 14 MiB a second.
The list is now put back, and a dry run's call is never cancelled by its client. A reply that comes late is still heard, and its version released.

## Still weak

- The rate goes by the clock, and not by the cores that are free. When other processes left the node about one core, floods of whole calls held it to 2 or 3 heights a second, and some floods kept another
  host's status waiting for over a second. In those runs the flood without windows took 2.3 GiB, and the others on HTTP/2 under 1 GiB.
- A header of HTTP/1.1 takes 25 times its bytes, so 4,096 connections can hold about 1 GiB of them for 10 s. The door does not parse that protocol.
- When the door is full, the busiest host loses a whole connection, and not a call. An attacker with a few addresses can do that to a gateway that has many thousands of calls waiting.
- A dry run's reply that is over 10 s on its way leaves its version until the application's state changes.
- A flood of duplicates of a pending transaction can still hold seven eighths of the receipts that may be owed. Each other stream then has only its share of the rest, 128 at worst.
- A liar can still make a client receive 256 MiB for a megablock, which takes about 1 GiB. A manifest counts batches and segments but not bytes, and a late segment's cut is in an older
  manifest, so nothing certified gives a close bound. The client does refuse more segments than are certified, and more results than a sub-block can have, before it allocates them.

## What a second look found

Each of these had a failing test first.

- **The door priced what it could see.** TLS works through any number of records for one frame, so 16,417 records cost as much as ten calls. A meter beneath TLS now charges for each.
  A frame's cost followed its stated length, so nine bytes stalled their whole host for 35 s.
- **Two bounds add up.** Connections of HTTP/1.1 had one and requests another, each good for 2.3 GiB. Counting the lines of headers would not do, since the door cannot tell them from a body's.
  Such a connection now takes seven of the requests' places. The sum has not been measured again.
- **A limit on an application's reply was not a limit on its cost.** The readable form of 4 MiB allocated 101 times that, after the query's turn had ended. Dry runs took a turn only at their first application,
  and left their calls running for 10 s without one: 8 callers left 216. Turns now last until the reply is encoded, and cover every application. There are 8 where there were 32,
  which keeps the answers at 4 MiB and makes twelve hostile applications 1.1 GiB on the wire. Smaller answers would have broken honest applications, whereas 8 turns of a millisecond are most of what the door reads.
- **Unfinished messages of the mesh** were first put in the pool of replies. That passed its test, and was dropped: every proposal would have waited for claims that liars hold, and in a small pool
  of their own an honest transcript would be the largest claim. One large message for each link needs no sharing at all.

# The mesh: connections, and knowing who is up

A new connection now has [longer to prove itself](../bugs/lanes/far-links-reset-each-other.md), and one attempt to dial [waits longer](../bugs/lanes/far-links-never-open.md). The rest stands.

## The problem

Every validator sends to every other, and votes must never wait behind batches. The engine passes over a
proposer that is known to be down, so "down" has to be known within about a second, in both directions,
and must not be claimed of a machine that is merely busy.

The project's earlier research gave three facts. Messages cost and bytes hardly do: 20 MB/s in 1,000
messages was cheaper than 6 MB/s in 2,000. TLS over TCP cost 0.9 ms of CPU a megabyte, and QUIC 3.0.
A 100 KB message over an idle connection took an extra round trip.

## Connections

| Option | Connections at 100 validators | Verdict |
|---|---|---|
| One for each pair, classes multiplexed | 4,950 | A vote waits behind whatever the kernel has buffered. |
| QUIC streams | 4,950 | Three times the CPU for each byte. |
| One for each pair and class | 14,850 | Needs a rule for who dials, and one for a key that is run twice. |
| **One for each direction and class, Sync on demand** | 19,800 | Chosen. |

A node sends on what it dialled and listens on whatever it accepted, so there is no tie to break. A second
process with the same key is one more accepted connection. A proxy on one address sees one direction's
traffic, which is what a fault rig needs. The price is sockets, and acknowledgements that cannot ride on data.

## Health

Pings with echoes would double the idle traffic. Instead every frame carries one byte: how long ago its sender
last heard from its receiver. A link is up while frames arrive that say "lately". Heartbeats go on the Votes
connection only, when it has been idle for 240 ms. Batches could have stood in for them, but then a slow batch
handler would look like a dead peer.

Silence is counted in ticks of the node's own loop and not by the wall clock, so a node that was starved or
paused does not wake up and declare everyone else dead.

After three seconds of silence the connections are dropped and dialled again, because TCP's own backoff grows
with the length of a partition. A new attempt starts every 750 ms while the older ones go on. One timeout could
not be both short enough for a quick recovery and long enough for a busy machine.

## Measured

Two nodes through a relay that discards bytes, with cuts of 1.5 to 9 s, five of each kind:

| | Both ends know | A call succeeds after the cut ends |
|---|---|---|
| Both directions cut | 1.00 to 1.04 s | 0.12 to 0.39 s |
| One direction cut | 1.12 to 1.28 s | 0.02 to 0.74 s |

100 processes on one shared 32-core machine, over loopback, one run:

| | Median | Worst |
|---|---|---|
| From start to all 99 peers up | 1.65 s | 1.85 s |
| Cores, idle | 0.08 | 0.09 |
| Cores, each broadcasting 4 KB every 50 ms | 0.22 | 0.24 |
| Peak memory | 28 MB | 36 MB |

No message was lost, and no peer was taken for down while they broadcast.

## What went wrong, and what is left

- Idle costs more than expected: 200 µs for each heartbeat sent and received, against about 70 µs for each
  further message under load. Waking a sleeping process is the likely cost. A hundred idle validators on one
  machine thus burn eight cores. Slower heartbeats would trade that for slower detection.
- At first only the Votes connection was redialled when a peer came back, and the others waited out their
  period. A link was up for most of a second while its batches sat in a queue. A lanes test that took 12 s showed it.
- No socket option turns off slow start after idle. The node warns at start if the kernel has it on and does not
  use BBR. The effect was not measured again here.
- The 500 handshakes a second were one queue, and we thought that a stranger could only delay reconnection. A guest that was evicted did not give its turn back, so 1,000 hellos a second
  made the queue as long as the handshake's timeout: two validators had no link after 60 s. Handshakes are now shared by host, and the link takes 0.25 s, as without the flood.
  Sharing alone would fail against a thousand addresses, so the hosts of known peers have a lobby of their own.

## Replies that nobody reads

A peer could have 32 replies unwritten in a class, whatever their size. Four slow readers held 1,019 MB of a node, and 33 held 8,458 MB.

| Option | Verdict |
|---|---|
| One pool for the node, and the largest holder loses its connection, as at the API | When 99 honest peers want one transcript of 8 MB over a slow link, they all hold the same. Each newcomer would cut off a reply that is half written. |
| Count a reply once it is built, and start no call while too much is unwritten | All 32 calls pass that check before the first is built. |
| **Each peer has its own room. A call reserves the largest reply of its topic, and waits if that does not fit.** | Chosen. Four slow readers hold 36 MB, and nothing that was built is lost. |

The rooms of a faulty third of 100 still add up to 2 GiB, and waiting calls keep their requests. So the node has a pool as well, which is too large for honest peers to fill.
Reserving made calls that wait for the next height hold up the peer's others, so those give their room back meanwhile (`Idle`).

## Handlers that wait

A peer's connections take turns at a handler, and the mesh bounded those that were open. That was enough until the handler of transcripts began to wait for a rate.
A validator could then send 8 MB on each of many new connections. The older ones were closed, but their readers kept their messages and their places in the queue.
On loopback one traitor made a node hold 930 MB after 3 s, without a bound. A reader now gives up when its connection is closed, and the same attack leaves the node at 41 MB.

Having that one handler drop what it cannot pay for would have left the trap for the next that waits.

## Evictions that freed nothing

Whoever needs the pool of requests and replies waits until the claims that gave way are released. An eviction closed the connection, but only its reader ended the calls, once it noticed.
A peer could keep that reader in a handler, or have it find one more request in the buffer of TLS, for which it then waited behind the victim. Until the peer's calls ended by themselves, the node sent nobody a reply of over 4 KiB:
no certificates, batches or history. On loopback, with the real limits, two traitors stopped an honest peer's calls for 10 s. That ended only because their slow reader missed a write's deadline. Closing a connection now ends its calls.

A reply was also taken on any of a peer's five connections in a class, and each could keep one unfinished after its call had timed out. By arithmetic that was 5 GiB for a third of 100, and is now 1.

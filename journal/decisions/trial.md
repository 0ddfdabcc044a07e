# The trial: one judge for one machine and for a hundred

Nothing counts until it is measured on a running network, and the network that matters has 100 machines. The trial should
ask no more of each than to run one command and return one small file. The figures here were taken on one 32-core machine that
other work kept at a load of 18 to 70, where one `crypto/ed25519` verification took 70 to 81 µs (46 when it is quiet).

## No conductor

The obvious rig has a conductor that starts processes, orders faults and collects samples. It would need a channel for
commands, and a second implementation wherever there is none. Instead each validator has a keeper that goes by the
clock, and every draw follows from the seed, so a client machine and a validator's machine agree without talking. One
machine simply runs all the keepers in one process. The judge sees only records, so there is one judge.

Two things cannot be known in advance. A phase with `min_heights` ends when the chain says so: each machine watches the
height and rounds to a whole second, which can leave two machines a second apart. And faults and spikes do not happen when
planned: killing 52 processes took 0.2 s and cutting off four disks 0.3 s, and a costly bundle leg, sent in a phase that
ended at 27 s, was still stalling proposers at 39 s. That last is why clients cannot sort requests into "exposed" and
"bystanders" as they go.

## What a client writes down

| Option | Two hours at 30,000/s | Why not |
|---|---|---|
| A line for each request | 216 million lines | Too large to collect, at any bytes a line. |
| A histogram for each check and phase | Kilobytes | Must know real edges and spikes at the time, which only other machines do. |
| **A histogram for each slot of send time and class of request** | See below | Chosen. |

A class is stream, set of applications, and single, bundle or read: all that a selector can ask. Slots are 100 ms wherever
a check may draw a line, then 1 s, and 10 s after ten minutes. Each cell also keeps the first and last receipt of every
100 ms, which makes gaps exact. With made-up latencies for a quarter of that load, compressed:

| | 315 s | 7,565 s |
|---|---|---|
| One client, bins as pairs of numbers | 1.21 MB | 8.5 MB |
| One client, bins as differences | 0.62 MB | 4.6 MB |
| One validator | 11 KB | 0.22 MB |

So 100 validators and 4 clients leave 3.6 MB after five minutes and 40 MB after two hours.

HdrHistogram was the first thought. Its bins end on powers of two, so a p99 near a limit of 2,000 ms is either flattered or
failed unjustly. Bins that end on round decimals, read at their upper end, are exact at such limits, and a property test
says so.

## The generator

Drawing and signing a request took 22 µs, and signing was 42% of the generator's CPU at full rate. So it is done 800 ms
ahead, on other goroutines than those that send, and a pause in one does not move the schedule. Only the public keys are
kept: a private key is one hash of the seed, and ten million would be 640 MB. Zipf draws use rejection-inversion and a
Feistel permutation in place of tables, for the same reason, and because the standard library's Zipf cannot do 0.99.

It held 150,000 requests a second for 40 s on 7.4 cores, client and relays included and the checker not.

With the checker, on 16 cores that others shared, it did not: 14% of such a flood left over 250 ms late. Signing was 44% of its
CPU, at about 19 µs each, nearly all for the point of a fresh nonce. Signing the whole run ahead cannot be done, since expiries follow the chain. One
nonce for all would be quickest, but a verifier could come to exploit that. So nonces now go up in equal steps, which makes each point one addition:
3.3 µs for a signature that differs from every other, and gives away a key that was never secret. In four more runs 3.2%, 1.8% and twice under 1%
were late, in the one that we traced mostly during a collection of 0.7 s, while the heap grew from 1 to 3 GB. Replaying a transaction in the model takes about 3 µs.

## Relays, not packet filters

Network namespaces with netem would be truer, but need root, and the kernel at hand has no netem. Relays in user space
need neither. They show trouble as TCP shows it to a program: loss is a stall of a round trip or a retransmission timeout,
and a partition is silence, not a reset. They do not model the shrinking of the congestion window, slow start, or the
back-off that keeps a real connection quiet for a while after a partition ends, so they are kinder than a real network.

Only pairs that something acts on get a relay. For 31 validators in 4 regions that is 720 of them, whose reading and writing
took 1.6 cores. Each needs up to seven descriptors, so a process limited to 20,000 carries about 60 validators.

## Hooks that are always there

Restarting a process to switch a hook on would add a crash to every spike. So a process that ever needs one runs as the
trial binary from the start, and reads its cues from a page of shared memory: one load for each leg, and counts that
survive SIGKILL. The cost is that such a run measures the product's code in another binary.

## What went wrong

- The trial caught SIGPIPE so as to clean up when its reader went away. Go then delivers that signal for sockets too, so the
  first write to a killed validator ended the run as "interrupted". The smoke workload happened to miss it; two others did not.
- The first short workloads found a fault that no unit test had: after every validator restarted, reads a few heights back
  were refused as pruned, because applications came back with only their newest state.

# Batches leave with the votes

## The problem

At 6,000 tx/s a validator of 100 sent 6,900 packets a second, and used 1.1 cores. A batch then has three transactions.

| A second, to 99 peers | Writes | Floor |
|---|---|---|
| Votes, two at each of eight heights | 1,580 | 1,580 |
| Batches, every 50 ms | 1,980 | 0: 15 kB a second for each peer fits into the votes' packets |
| Probes and their replies | 200 | 0 |
| In all | 3,760 | 1,580 |

The rest is bare acknowledgements, nearly one for each write, since a connection carries data one way and Linux delays an acknowledgement by 40 ms at most. So the floor is about 3,200 packets with one-way connections.

## The design

The votes are the lane's clock. Just before a vote leaves, whatever waits is sealed and queued on the votes' connections, if it is at most 8 KiB. The mesh writes the vote first.
Holdings and result reports go the same way. A lane with under eight transactions waits two periods for a vote, and any other leaves after one, as before. A link that has carried little is probed every 8 s.
It applies from 16 validators, and not while a third of the links are full.

| Option | Why it lost |
|---|---|
| Seal on the timer, and hold the batch for the next vote | The two waits add up: 2,990 ms against 2,040 in `withhold`. The code is in [no-gain-consensus.patch](no-gain-consensus.patch). |
| Send promptly to the proposers, and lazily to the rest | On paper. A notice would arrive before its batches, and voters would fetch them at every height. |
| One connection for both directions | On paper it saves about 60% of the acknowledgements at no cost in time, and is the next step. It changes how the mesh treats a key that runs twice. |

## Figures

| | Before | After |
|---|---|---|
| One lane of 100 at 6,000 tx/s in all: batches a second in packets of their own, and the longest wait for one (`TestBatchesShareThePacketsOfVotes`) | 20, and 50 ms | 0, and 83 ms |
| The same at 30,000 | 20, and 50 ms | 8, and 50 ms |
| `TestBadDay -day 100 -seconds 5 -seed 3`, 30,000 tx/s, one run: writes a second | 2,990 | 2,490 |
| Its median and busiest machine, in cores | 2.4, 3.1 | 2.3, 2.8 |
| Its p50 and p99 in ms | 450, 629 | 450, 645 |

On 100 real machines at 30,000 tx/s that was not enough: 6,500 packets a second. Heights took 225 ms, so of 3,340 writes 880 were votes, about 900 were reports that had waited 80 ms for a vote in vain, and 1,560 were batches.
Reports now wait up to 200 ms, a batch may have 10 KiB, and the period of small batches is two fifths of a height, up to twice its length. That has not been run on real machines, nor has 6,000 tx/s.
In the rig's `paused` with `-steal 1.2` writes fell from 1,560 to 1,300 a second. The p99 went from 1,551 to 3,669 ms with seed 3, where two rounds were lost at the onset, and from 1,801 to 1,388 with seed 4.

In a calm the rig has six heights a second, so fewer votes to share. Its count before is the sum of its messages, less the reports and holdings that rode.

## One connection for both directions

Two validators now send their votes on the connection that the one with the lower number has dialled. [That saved 46% of the packets](fixed-cost.md#votes-in-the-mesh-at-twenty-heights-a-second), on loopback, whose packets can be large.
Linux acknowledges more than one full packet at once, so with packets of 1,500 bytes a vote that carries a batch will gain less. That was not measured.

A key that runs twice was the difficulty: messages must reach the process at the validator's address, and not whichever has dialled last. So both connections are still made, and each process names itself on them. A connection is shared only if the names match.

## Small batches without a vote

At 30,000 a second about half of a lane's batches still left on a timer, on a connection of their own, and each was acknowledged in a packet of its own. They now take the votes' connections too, under the same bounds as those that ride.
Sixteen validators were given the period of 100, and each the 300 transactions a second that it would have among 100. These are all of a node's TCP packets, its clients' included, on loopback.

| A second | Packets sent | With data | Bare acknowledgements |
|---|---|---|---|
| Before, one run | 1,339 | 810 | 529 |
| After, two runs | 1,119; 1,108 | 794; 777 | 325; 330 |

That is a sixth fewer. The CPU did not move measurably, since sixteen have a sixth of the packets of 100, and loopback's are cheap. With packets of 1,500 bytes such a batch fills two, which Linux acknowledges at once, so it will gain less.
The votes' sockets also have Linux's interactive priority now. That acts only in a queue with bands on a full uplink, and was not measured.

## Short heights

On 100 machines in calm, with heights of 68 ms, a validator made 43 writes a second to each peer, of which 29 were votes. Its two votes are about 13 and 55 ms apart, so a lane's timer of 50 ms went off just before a vote at nearly every height.
While heights take at most one and a half periods, a small batch now waits for up to four thirds of a height.

| `TestBadDay -day 24 -among 100 -scale 4 -packet 350us -seconds 8`, with the period of 100; seeds 1 to 3 | Before | After |
|---|---|---|
| Writes a second | 1,140; 1,148; 1,133 | 944; 932; 940 |
| The median machine's cores | 1.2; 1.2; 1.2 | 1.1; 1.1; 1.0 |
| p50 in ms | 260; 267; 256 | 259; 262; 260 |
| p99 | 373; 414; 361 | 350; 379; 372 |

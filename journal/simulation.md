# The simulation

## The problem

The bugs that would cost money need a coincidence: a power loss between two syncs, a late application and a false
report, a restart and a replay. A trial of real processes meets few of those, and cannot meet one
again. We want 100,000 runs, each of which a seed repeats exactly, in about ten minutes on 16 cores.

The decisions of `order`, `bundle`, `report` and `lane` are pure, and have their own tests. What is left to go wrong
lies between them, in shells made of goroutines, locks and timers. So the shells are what must run.

## Options

| Option | For | Against |
|---|---|---|
| An event loop around the pure packages | Exact and fast | It would be a second executor, and the first would go untested. |
| Rewrite the shells as state machines | Exact; the raft and TigerBeetle way | The executor's waits read well as blocking code, and would not as callbacks. |
| `testing/synctest`, with a distinct delay for every event | No tricks | The runtime still draws among ready `select` cases and simultaneous timers. Its clock also stands still while a goroutine waits for a mutex, and the batch log holds one across a sync. |
| **`synctest` on a runtime that takes a seed** | The product runs as it is, and the seed also varies the order of goroutines | It depends on some lines of Go's own sources. |

Only the last was built. `go test -overlay` replaces files for one build and changes none on disk, so the tests build
themselves again with 15 one-line edits to the standard library and two small files. Each edit must match exactly once,
so a new Go fails with the name of the edit rather than running unseeded. A process has one processor, no preemption,
and no garbage collection within a seed. The same mechanism shrinks eight constants of the product (caches, the distance
between checkpoints, the least history), so that 20 heights reach replay, pruning and snapshots. The product has no hook.

## What runs

A node is the real lanes, batch log, history on Pebble, catch-up and executor, with real signatures and certificates,
on disks in memory that lose or tear what is not synced. There are 3 to 8 validators, and sometimes a follower.
Consensus is a script that decides whatever a quorum of the power accepts. Adversaries vote for all that is wrong.

An adversary runs the real executor behind crooked seams: its application lies about a purse while keeping true state,
or its lanes skip the signature check. So its proposal is right in all but the lie. Had it only edited manifests, the
comparison of roots would have refused every one, and hidden the absence of any other check.

The oracle runs each proposal serially, with no code of `order` or `bundle`. It judges every vote, not just every
decision: one wrong vote is a failure even where the others outvote it, and at each vote it cuts the power on a copy of
the voter's disk and looks for the data. That is why most planted bugs fall to the first seed.

## Results

Seeds 1 to 2,740 were run while building it, on a busy machine, and found no bug in the product. Seeds 1 to 1,500 held
29,541 heights, 99,586 honest votes, 13,353 failed rounds and 1,021 restores from a snapshot. Their slowest recovery
after the storm took between 10 and 30 s of fake time, and all but 55 took under 2 s.

A seed costs 113 ms of CPU (40 seeds, one process, load 33 on 32 cores). It cost 48 ms before a quarter of the seeds
were made long enough for snapshots, which until then restored a node in 2 seeds of 300. The profile was flat:
signatures took about a fifth, collection and the growth of stacks a tenth each.

| Planted bug | Caught as | Seeds tried |
|---|---|---|
| A quorum of reports counted by heads | promise 4 | 1 |
| A restart withdraws no report | no progress | 14 |
| A vote before the batches, or the transcript, are synced | promise 1 | 1, 1 |
| A batch's signatures unchecked, or taken as proven by the ID | an unsigned transaction | 1, 4 |
| The replay window unchecked | promise 3 | 1 |
| The replay window forgotten at a restart | a node that cannot follow | 13 |
| An aborted bundle not undone | promise 3 | 1 |
| The transcript unchecked | promise 2 | 6 |
| A sub-block's roots unchecked | promise 3 | 1 |
| An application committed before its results are synced | promise 1 | 1 |
| A wrong application commits | promise 3 | 1 |
| A read ignores the height seen | promise 5 | 1 |

Those counts are of one run, in which eight processes raced. In another the largest was 35.

Early builds brought three more, caught after 2, 15 and 1 seeds: one that forgets what the megablock below ordered, one kept on another megablock,
and one run in an application that cannot undo it. The last needed a check of its own. The oracle had judged such an application only by
manifests, and early work is in none.

## Wrong guesses

- I expected the scheduler, `select`, timers and the maps' seeds to be all the randomness there is. Then 8 seeds of 300
  gave two histories, and only when other seeds had run before them. A context cancels its children in the order of a
  map keyed by their addresses. They are now cancelled in the order of their birth, and 300 of 300 repeated.
- In fake time "exactly at the deadline" is common. One loop ran until `Before` was false and its caller until `After`
  was true, and together they spun. Only a planted bug ever got there. A seed now has two real minutes.
- The final audit asked for every receipt at once, and seeds 814 and 1,064 failed on nodes that had imported a snapshot
  a fifth of a second earlier. They answered *pending* while fetching what they had jumped over, which is right. Such a
  node was first given until the recovery's deadline. That proved nothing: the height was pruned within 2 s, and 1,100 seeds
  passed with the fetching turned off. Now only a receipt that was jumped over may wait, and among honest peers for a second.
  Without the fetching 3 seeds of 4,000 fail, too few for a planted bug, and with it 5,000 pass.

## Left out

CometBFT, the signer, the mesh, the API, the client and the kit's store are not simulated, so neither are conflicting
votes and proposals, nor wrong clocks. Promise 5 is checked at the executor, not through the client. Goroutines switch
only where they block, so data races are the race detector's to find. A seed has some 60 transactions, which reach no
bound on a queue or a cut. Only the batch log's syncs fail. Evidence and the note of a dissent are real files, which no
power loss touches.

A seed names one history only for one commit and one Go. The go command refuses to overlay files in its module cache,
so the toolchain must be an installed one, not one that it downloaded.

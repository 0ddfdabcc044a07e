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

A whole node is the real engine, signer, lanes, batch log, history on Pebble, catch-up and executor, with real signatures
and certificates, on disks in memory that lose or tear what is not synced. There are 3 to 8 validators, and sometimes a
follower. Adversaries vote for all that is wrong.

An adversary runs the real executor behind crooked seams: its application lies about a purse while keeping true state,
or its lanes skip the signature check. So its proposal is right in all but the lie. Had it only edited manifests, the
comparison of roots would have refused every one, and hidden the absence of any other check.

The oracle runs each proposal serially, with no code of `order` or `bundle`. It judges every vote, not just every
decision: one wrong vote is a failure even where the others outvote it, and at each vote it cuts the power on a copy of
the voter's disk and looks for the data. That is why most planted bugs fall to the first seed.

## Consensus

At first consensus was a script, safe by construction. So the simulation could not see that one validator could halt the
chain for good, or that a wiped one could sign twice. An audit found those by reading.

The real engine doubles the cost of a whole seed, and such a seed holds few failed rounds. So seven seeds in eight are
*bare*: engines and signers, with a chain that only invents manifests. A bare seed has three short storms, each followed
by a calm, because a dead end shows only in a calm and a long storm mends what it has broken.

Adversaries hold under a third of the power and see every signature. For each recipient they draw what to propose (rival
blocks, old ones with or without a polka, a pass), how to vote (nil, the vote that completes a quorum, anything, twice)
and how to answer (not at all, emptily, with old certificates, with replayed votes). Until the calm they also lose or hold
honest messages, by any mix of sender, receiver, round and kind, release them in bursts, and strike a validator just after
it signs. The faults are crashes, power losses, clean restarts, failed syncs, a lost or old engine's directory, lost
records, an old copy of a whole disk, and the operator's recovery.

| Check | How |
|---|---|
| Agreement | At one height, no two blocks have honest precommits that the adversaries' could make a quorum. |
| No double signature | Of every honest key, lost records included. Only a validator restored from an old disk is excused, and it counts toward the third. |
| Progress | Once honest and whole validators with a quorum are voting, fewer than 12 of their turns to propose fail at a height. If the adversaries keep going, fewer than 24. |
| Validity | No honest validator votes for a manifest that it must refuse, even if too few follow it. |
| Current | A node never signs below the height that was decided before it started, nor takes for current one more than one below that. |

The bounds on turns are limits that we chose, not theorems. In seeds 1 to 46,000 the most that failed were 4 and 6.

**Independent draws were not enough.** With every behaviour drawn anew for each phase, 4,375 bare seeds did not find the
halt by an early polka, which takes six coincidences in a row. Counting how many seeds reached each one showed that faults
mostly stacked up into a stall, and that few validators were ever locked alone. So a seed now has an *aim*, which biases
its draws: none, to keep a height open while locks differ, or to run the chain on without some validators. No aim names a
round, a block or an order of messages. The same halt then fell to 10 seeds of 5,250.

| Planted bug | Caught as | Bare seeds for four catches |
|---|---|---|
| Votes counted before their round, so that a polka releases no lock | no progress | 810 |
| A lock saved without its block | no progress | 143 |
| A wiped validator that counts itself in its greeting | a double signature | 2,247 |
| A signature saved without the certificate below it | no progress | 1,245 |
| A wiped validator that vouches for others | a stale node that passes for current | 2,545 |
| The furthest votes not passed on | no progress | 2,041 |
| A later vote that does not stand in for an earlier one | no progress | 22 |
| A signature that leaves before its record is synced | a double signature | 431 |
| A lock that a restart forgets | two possible certificates | 6,331 |

The auditor has its own copy of the drawing of proposers, so that a mistake there is not its own too.

The search has limits. Four more bugs were planted and not found in 2,100 to 2,800 seeds each: a recovery that takes no lock,
an abstention that is one height short, a decided block held back with its polka, and a polka whose votes the pacer
does not see. The first outlasted 19,250 seeds, so passing seeds say little of that lock. [The model](../spec) found the last two in the engine.

It found one flaw in the engine. A liar that showed a recovering validator a vote of round 1,000 sent its key there for
good, and the others had to walk to it a round at a time. A recovery now believes a lead of 64 rounds at most. Within that
the walk is still slow, so after 30 s the simulated operator recovers further validators, until a third of the power is in
the far round and the rest skip to it.

**Tens of thousands of seeds were not enough.** After 46,000 had passed, a run of 200,000 with a stricter auditor failed 6. Each time a validator that had just restarted cast a vote
that was waiting from before its greeting ended, at a height whose certificate it had just been shown. It now signs nothing at that height, and at `3795988` seeds 1 to 200,000 pass.

Seeds 1 to 16,000 cost 95 ms of CPU each, at a load of 25 to 45 on 32 cores, which makes 5.3 hours for 200,000.
Checking signatures took 28% of a bare seed, so engines skip that for those that the simulation's own keys have made.

## Results for whole nodes

These are from when consensus was a script. With the engine every planted bug below is still caught: four times within
40 whole seeds, but for an early build kept on another megablock, which took 271.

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

The mesh, the API, the client, a remote signer and the kit's store are not simulated, nor are honest validators' wrong clocks.
A disk in memory does not show that a file is a copy. Among whole nodes only one validator loses its record, and progress
has a bound in time but none in rounds. Promise 5 is checked at the executor, not through the client. Goroutines switch
only where they block, so data races are the race detector's to find. A seed has some 60 transactions, which reach no
bound on a queue or a cut. History's syncs never fail. Evidence of a wrong result and the note of a dissent are real files, which no
power loss touches.

A seed names one history only for one commit and one Go. The go command refuses to overlay files in its module cache,
so the toolchain must be an installed one, not one that it downloaded.

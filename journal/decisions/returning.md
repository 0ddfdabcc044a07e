# Returning validators, and stalls that are everywhere

## The problem

On the target rig (100 four-core validators, 80 ms apart) a third that woke together after 30 s took 20 s to come back, and the goal is 7 s on four cores. An application that stalled on every validator
cost the users of the others up to 700 ms in one height. A prototype had shown where both went. This page says which of its rules were kept, and why.

## Coming back

| Rule | Without it | With it | Test |
|---|---|---|---|
| Ask the signers of the newest certificate, in an order of the node's own | The woken ask each other. The last of 33 is back after 8.6 s, with 19,420 requests in vain, and one peer serves 1,579 pages. | All after 5.1 s, of which 4.9 are their own work. None in vain, and 686 pages. | `TestAThirdThatWakesTogetherDoesNotWaitForItself`, in simulated time |
| [Wait for no application](catchup-sharing.md#the-node-no-longer-waits-for-its-applications) | The node votes when its slowest application is done. | It votes when its own state is, on the reports of others. | `TestASlowApplicationDoesNotKeepItsNodeFromCatchingUp` |
| Of the heights that the node missed, hash only the last 64 | An absence of 30 s is shorter than reads reach, so every height is hashed and committed. | Checkpoints cover the rest. | `TestAReturningNodeHashesOnlyTheHeightsThatArePromised` |
| Over 32 heights behind ([now 3](#where-the-time-goes-on-real-machines)), verify only the batches that somebody waits for | In the prototype's runs, 153,000 to 210,000 signatures, of batches that came again under certificates. | 17,000 to 34,000 there. | `TestANodeThatIsFarBehindVerifiesOnlyWhatIsWaitedFor` |

**What is given up:** a node that has just returned proves reads 64 heights back, which is the promise, and not 30 s back. An application that was late on a node that was
not still keeps the 30 s, since it may have been late everywhere.

On real processes, one of four validators was paused for 30 s at 30,000 tx/s, and each was confined to four cores. Other work ran on those cores too: the machine has 32, and a load of 50 to 160.
So the seconds say little, and **the goal of 7 s is not shown**. These runs came before the rule on proposing below.

| In turns, with the load | c808963 (80) | Now (161) | c808963 (105) | Now (64) | Now (53) |
|---|---|---|---|---|---|
| Seconds until its own state was at the tip | | 4.2 | | 2.6 | 2.8 |
| And all twelve applications | 7.0 | 24.6 | 20.2 | 9.5 | 7.0 |
| CPU seconds more than its peers, in 19 s | 10.2 | 6.1, unfinished | 12.9 | 9.2 | 7.9 |

It got 2.4 cores at best. A live validator needs about 1.4, so on four of its own 9 CPU seconds should take about 4 s. That is arithmetic, and no run.

**On the target rig it missed**, at 7a313e5. Twenty validators of 100 were killed for 30 s. Their own state was at the tip 3.5 to 7.5 s after their start, but their applications only after 9 to 25 s.
None used more than 2.5 of its four cores on average, and applications with 2% of the traffic were as late as the ledger. The likely cause is that they had fallen out of memory, and that megablocks were read from history one at a time.
A megablock of 100 lanes has hundreds of batches, where the benchmark's have few. That is inferred, and no profile shows it. Three are now read at once, ahead of the application.

**That was not the cause.** With it, at 11de21f on 28 real machines, five that were killed for 30 s were ready 8, 13, 13, 21 and 28 s after their start. The quickest and the slowest
had done the same work, but the slowest's node had used 17 CPU seconds more, and allocated 4 GB more. The node held decided megablocks for its applications, and when it had too many it dropped the oldest.
That is the one that a lagging application needs next. After a crash the twelve start up to 40 heights apart, so each read every height for itself, and its reads pushed out the others'.
All then moved at the pace of the reading, so the gaps never closed. One of four validators on one machine read 155 heights 422 times, which was 31% of its node's CPU.

The node now drops the megablock that is farthest ahead of every application. We compared the choices on the real cache in simulated time, with a model of the rig's restart:
twelve applications, 194 heights missed, and 15 to 80 ms for a read. Each row is 18 runs, of three speeds of application.

| It drops | Transactions held | Reads from history | Seconds until all are at the tip |
|---|---|---|---|
| The oldest | 400,000 | 315 to 1,425 | 5.8 to 40 |
| The oldest | 800,000, in up to 256 megablocks | 211 to 622 | 5.7 to 21 |
| The last to be needed | 400,000 | 143 to 276 | 5.7 to 12.3 |
| **The last to be needed** | **800,000** | **66 to 122** | **5.7 to 11.4** |

The model gives reads no cost in CPU, and what is left of its spread is the applications' own speed. The larger bound halves the reads, which cost about 11 ms of CPU each.
Its price is 160 MB more of live heap while an application is down, and the collector triples that. `TestApplicationsThatReplayApartShareTheReading` makes 3,636 reads for 420 heights under the old rule.

**What remains is work.** The quickest of the five used 26 CPU seconds in its 8 s. The three large applications take 1.5 to 2.8 s to load a million accounts and check their root, and start
up to 45 heights below the node. The last 64 heights are hashed one by one because reads are promised there, so slow heights leave less to skip.

The log's line `caught up` says how long the node's own state took, and how much of that it waited for peers.

**Not kept from the prototype:**

- *Remembering who said "not yet", and saying it at once.* Asking signers leaves no request in vain, so there was nothing for these to save.
- *Voting only at the very tip after an absence.* A node that waits for no application crosses its last 16 heights in a moment.
- *A lead over the applications that narrows from 40 heights to 6.* There is no lead any more.

**It votes before it proposes.** A proposer runs bundles only in its own copies. We first let a returning one propose all the same, taking a thin megablock to be better than an empty turn.
With four whole nodes in simulated time, up to 8 bundles of 20 a second then waited while its copies replayed. When it passes its first rounds instead, none waits, and a height takes 169 ms either way, against 156.
A copy that replays is also called late, so that no other proposer counts on it.

**One lag.** How far a node may trail stood in three packages. `Genesis.MaxLag` now decides when it stops voting, when it stops answering, and when it counts as having been away.
The lanes' patience has the same value, but is about when to send a batch again, and need not agree.

## Where the time goes on real machines

Nine of 28 four-core validators were away for 30 s at 30,000 tx/s. They were back 15 s after a pause, and 22 to 26 s after a kill or a power loss. Profiles, and samples of every process, showed this:

- **It is CPU, and nothing else.** The cores were 87% busy. The node waited for peers for 1 to 2 s in all, nearly all at the start, and the disk's share was under 1%. No server's rate was reached.
- **Two fifths of that was the kernel's,** mostly for memory that was touched for the first time: 16 to 20 µs a page in these virtual machines, against 2 µs for one that has been used. A pause cost 1.5 GB, and a restart 2.5.
- **The rest is flat.** The first 10.5 s took 8.6 s in the node's own code and 7.3 in the applications', or 13 µs a transaction. At that price 7 s leave no room for the kernel or for the live load.
- **Every saving began at a distance in heights,** and heights are slow just when a third is away. On the target rig 30 s were 43 to 110 heights, not 215. Within 32 of the tip a node verified every signature,
  though it could not vote, and then fetched the same batches under certificates. One on a slow machine applied heights no faster than the chain made them, and took 96 s. That this was its cause is inferred.

| Change | Effect |
|---|---|
| Over 3 heights behind, verify only what somebody waits for | After a kill, 800 signatures until the node's own state was at the tip, where it had been 62,000. |
| The lanes keep what arrives meanwhile, and the replay takes it from them | 230 MB fetched, where it had been 290. |
| A missed height is hashed once, and no report of it is sent | Before, a third that returned sent every validator reports of 50 heights that nobody voted on. |
| A proposer that lacks two heights passes at once | Before, it held its round until its deadline, and one height of `overlap-quorum.json` took 2.5 s. |
| A validator whose applications still replay passes its turns up to two heights ahead | It answered the roll call, and passed only at its turn, from a saturated machine, so nobody had built ahead. That was 4 of the 10 lost rounds in one `waking` on the target rig. A mere lag of two heights is not announced ahead, since withholding could bring that about. |
| The batch log writes a cut in pieces | Growing its buffer anew for each height was 5% of the node's CPU. |

**The goal of 7 s is still missed.** The second run had slower machines, and a pause took 15 s again with the first two changes. The others have not run on real machines. Two more were tried in it, side by side on three validators each:

| After a pause | Seconds until all applications are at the tip | The node's CPU seconds, own and kernel's | Pages touched |
|---|---|---|---|
| Neither | 14.7 to over 16 | 13.1 and 9.4 | 275,000 |
| The heap grows by half, not threefold, during a replay (`ae9c949`) | 14.9 to over 16 | 16.6 and 6.6 | 95,000 |
| That, and only the last 8 heights are hashed one by one | 9.7 to 11.2 | 11.7 and 5.2 | 95,000 |

We expected the smaller heap to save 3 s. It did, and the collections cost as much, so it is gone. The last row gains a third when heights are slow, and little after a kill. But a node that has just returned
would then not prove reads 60 heights back, which is a promise, so it is not kept. To have both, an application would have to keep a replayed height's writes, and hash them only when somebody asks.

## A stall on every validator

`TestAStalledApplicationCostsBystandersOneShortWait` stalls one application on four whole nodes, 80 ms apart in simulated time, at each moment of a height in turn. A calm height takes 143 ms.

| The stall begins | The longest height, before | Now |
|---|---|---|
| Before the proposer runs the application | 231 ms | 231 |
| In its passes, or its last run of the legs | 555 and 699 | 244 and 251 |
| After that, and before the voters have run it | 400 to 435 | 320 to 355 |

The last case fails a round whatever anyone does, unless every proposal waits a round trip for reports. So that round is made cheap:

- **A voter says that it is overdue a trip before a patience has passed.** From a patience on, it gives up if so many say so that the rest are no quorum. The second round then leaves the application out, without lots.
  Later rounds keep the whole wait, in case the measures are wrong.
- **It needs no new message.** The prototype had one. A report already said "late" and "missed at this height"; it is now sent sooner. It is also taken back when the copy finishes, which the message was not.
- **The time runs from the proposal's arrival.** The prototype counted from the start of the step, and then had to measure the proposer's build so as not to refuse heavy, honest proposals.
  By its arrival a voter has had about as long as the proposer took. That costs the length of a build, some 30 ms.

In the second case the proposer knows: **a proposer whose copy has stalled keeps only the segments that a quorum reports.** The prototype did so for the last run of the legs.
A stall in a pass looks like a costly leg, and with that rule alone it still cost 427 ms. So a pass that finishes nothing counts too. A costly leg can therefore
make a proposer wait for reports, which come two trips after its cut left.

Liars cannot make a voter give up whose own copy is on time. Beside a copy that is late by more than a patience, a third of them can end its wait two trips sooner.

### The wait grew with the cut

`overlap-quorum.json` gave bystanders a p99 of 13 s on 16 machines. Its heights took 450 ms without any stall, at 45,000 tx/s. A patience was 50 ms and twice the work of the whole cut, so one long height
made the next cut full, and its patience 1.4 s. Two applications with 2% of the traffic each, which need 20 ms, then stalled in a row, and that height took 5 s.

A copy now gets 150 ms and four times what its tasks would take at its own recent pace, if that is less than the round's patience. A fixed share of the cut would have been simpler, but would always leave out an application
with few and costly transactions. A stall inflates the pace, which only brings back the old wait for some heights. In fake time, with a patience of 1.4 s, proposer and voters give up within 300 ms.
At first only finished work counted. But legs that outlast the patience are dropped, so an application that had come to need 500 ms for a hash, and had no singles, settled no bundle in 100 rounds.
The time of dropped work now counts too, and its bundles settle in the 17th round, as they did with the round's whole patience.
Waits for other validators' reports, and a voter's in later rounds, are as long as before.

**The workload still fails, and no run shows a gain.** At `64f163c` its bystanders had 19 s, on slower machines (75 µs of CPU a transaction in the warm-up, against 53).
Only four rounds were refused for a late result. The heights took a second by their work alone, 650 ms to build and 380 to decide, so the cuts stayed large, and a backlog stood throughout.

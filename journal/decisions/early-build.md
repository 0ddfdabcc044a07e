# Building the next megablock during the vote

## The problem

A transaction that just misses a cut waits a whole height for the next, and then for that one to be built and decided.
A height took its build, 67 ms on 100 validators, plus three one-way trips. So the build counted twice in the p99, and at
high rates it fed on itself: a longer height makes a larger cut, which takes longer to build. At 75,000 tx/s that, and
not the CPU, ended the run.

## Options

- **Overlap the votes of two heights**, as chained protocols do. A block of CometBFT's carries the precommits for the
  one before, so this means another consensus. Not tried.
- **Vote on the order and execute afterwards.** That gives up the first rule: the root voted on is the height's own.
- **Build on the megablock that has been accepted, while it is voted on.** Nearly every accepted megablock is decided, the
  next one's time is in its header, and the applications keep a tree of versions already. This was built.

The next height opens *tentatively* on each node that accepts a proposal. Its proposer may build there, and the others run
its cut ahead. If another block is decided, all of it is dropped. Nobody votes on a tentative height, so a mistake in
when to build can only cost time.

4 validators with 4 cores each, 80 ms apart, 30,000 tx/s, `--block-interval 125ms --shorten 20`, alternately:

| | p50, ms | p99, ms | Real period, ms | Build, ms | CPU a transaction, in stdlib verifications |
|---|---|---|---|---|---|
| Build after the decision (`fab4ff6`) | 406, 374, 388 | 595, 498, 530 | 200, 177, 189 | 60, 45, 59 | 0.97, 0.84, 0.78 |
| Build during the vote (`0c2f662`) | 356, 356, 362 | 456, 456, 468 | 132, 132, 134 | 35, 33, 39 | 0.82, 0.76, 0.81 |

The p99 also stopped following the machine's mood, since a slow build now eats slack and not the period.

## When to begin

Our first thought was to begin as soon as possible, on acceptance. That is wrong whenever the build is short: the cut is
made two trips before the proposal can leave, and all that arrives meanwhile waits a height. The best moment is one build
before the decision. An estimate of that from the time of acceptance is 40 ms off whenever the proposer was in the same
region, but a validator's own precommit comes one trip before the decision wherever it is. So at first the build began there, or on
acceptance if this validator's last build had taken over one and a half trips.

That was right for 4 validators, and too crude for 100. A build there took 50 to 70 ms, so each height waited for the difference from a trip. And
a validator's last build is 15 s old or has never happened, so under a rising load nearly all began late. Now the build begins one build before the
decision is expected (`906e569`), and a slow last height counts as a sign of a long build. On 100 four-core virtual machines, one run each:

| | 30,000 tx/s: height, p50, p99 | 60,000 | 75,000 |
|---|---|---|---|
| At the precommit, or on acceptance (`d95967d`; `b6a6820` for the higher rates) | 158, 428, 670 ms | 238, 595, 1,280 | 536, 1,190, 3,140 |
| One build before the decision (`023723a`) | 139, 386, 510 ms | 164, 448, 710 | 211, 525, 1,340 |

The credit is not all its own. The same machines were a tenth faster by then, and reports had stopped causing writes of their own (below). The mean build
at 30,000 tx/s fell from 58 to 32 ms, more than the machines explain, and the runs differ in length. On 4 validators
at 45,000 tx/s, where a build takes about one trip, the two rules cannot be told apart: 525, 474 and 464 ms against 470, 468 and 466.

## Past skipped turns

Only the proposer of a height's first round built early. With a third absent, a third of the heights are another's, which began one trip before its round. That hid a build of 50 ms, which was all that fake time had been tried with.
On 100 slow machines a build took 219 ms in `lie`, where a height took 463, and its votes 116.

Turns are [passed](proposers.md) up to two heights ahead, so the early build is now that of the first proposer whose turn is not skipped. `TestFigures -figures 22 -regions 4 -build D` gives, for three faulty thirds:

| They | Build | p99 before, ms | After | Heights in 26 s before | After |
|---|---|---|---|---|---|
| are killed | 50 ms | 534; 500; 525 | 528; 481; 517 | 151; 156; 153 | 151; 156; 153 |
| | 150 ms | 675; 671; 676 | 628; 579; 587 | 111; 104; 108 | 118; 118; 118 |
| send 200 ms late, and lose 2% | 50 ms | 653; 587; 600 | 564; 573; 619 | 146; 150; 148 | 148; 149; 146 |
| | 150 ms | 703; 678; 713 | 681; 663; 727 | 107; 103; 99 | 116; 115; 113 |
| spoil two answers in five to the roll call | 50 ms | 446; 486; 543 | 497; 488; 486 | 169; 165; 162 | 163; 164; 165 |
| | 150 ms | 701; 727; 701 | 717; 757; 799 | 109; 110; 110 | 113; 115; 108 |

Builds here do not grow with the height's length, as real ones do. **Against liars it gains next to nothing.** Their passes trickle in, and often make a quorum only as the round opens, too late for an early build.
The last row looks like a loss, but each of its figures is one height: over 200 s with 16 validators the p99 was 728 ms before and 705 after.

The build also allows a trip for each skipped turn, twice. It begins that much later if they come before its own, and a last height that had them does not count as slow.
With 2 of 7 killed and builds of 10 and 50 ms, the mean latency is 285 and 297 ms. Without the first it is 296 and 311, and without the second 292 and 300. At 120 ms neither matters.

So rounds explain 500 to 750 ms of the p99 of 1,800 to 2,600 that `slow_links`, `inject` and `lie` had on those machines. The rest is outside this rig, which has no lanes and no execution.

The proposer of a skipped turn used to build all the same, and voters fetched and ran the cut that it announced. In `inject` that cut has invented batches in every lane's name, so an offender whose turn had been passed could still
put all lanes in doubt. Its notices are now ignored (`TestTheProposerOfASkippedTurnIsNotHeeded`). That was found by reading, and has no measurement.

## A batch just in time: no gain

With 100 validators a transaction waits up to 50 ms for its batch. The next cut comes about one trip after a proposal arrives, so we had each
validator send its batch at that moment (`57d2134`), and expected 20 ms off the median. It was 434 ms with that and 428 without, in two runs of 30 s,
with 4% more packets. The p99 was 600 against 670, but the longer runs with it had 5 s stretches on either side of both. Our guess is that a batch
which arrives with the prevotes is not verified in time for the cut. It was removed (`a54db06`).

Counting those writes found something better: 33 a second to each peer, for 20 batches. Reports were to ride on batches, but waited at most 40 ms
for one that comes every 50. They now wait for the mesh's second tick, and a validator sends 7,450 packets a second, not 9,550.

## Two traps

- A transcript names a bundle by its position, and a step was known by its cut and transcript. On top of two rival
  megablocks the same position is two bundles, so a result would have been reused for other legs. Steps are now known by
  the bundles' IDs too. `TestEarlyWorkOnALosingMegablockIsNotReused` commits a wrong root without that.
- An ABCI application may run only what is decided, and a tentative height offers it a segment that is not. It runs nothing early,
  so its segments settle at least two heights after their cut, not one. That delay was not measured.

The first test of the engine's side passed with the check that it was meant for taken out: among four validators the
proposer of round 1 is nearly always that of the next height, and proposing dropped the stale build by accident.

## Sealing beside the passes

Hashing was 45% of the ledger's time on a segment, and the proposer's passes need only the version, not its root. A segment
of 256 transactions or more is therefore sealed by a call of its own, beside the passes and the hashing of its results.

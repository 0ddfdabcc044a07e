# Ranges of a state

**The problem.** A copy that was behind had two ways back, a leap and a snapshot. Both needed a peer to hold one height still, and a leap's pages could be checked only all together.
No wiped validator had been seen to return under load with 15 million accounts: the import outlasted the peers' logs, so no leap could follow it. Four hostile peers could also take all leases.

**The decision.** An application on the kit has one way back. A range is the keys whose hashes share a prefix, so it is one subtree, and any peer proves it at any height that it can read. [The design](../../docs/design/catching-up.md#ranges) has the rules.
The leap's pages, the kit's chunks, its leases and its landmarks are deleted. ABCI applications keep snapshots, since their roots prove no ranges.

## Where the ranges wait

| Option | Verdict |
|---|---|
| In the committed state, in place | No. One true range from a liar would destroy what may be the last state from which some results can be made. |
| In a second store | By arithmetic only: every key would pass through a draft, a seal, a fold and the logs, at several times the cost of building pages from sorted entries. |
| As versions in memory, as the first `Absorb` did | A cold key takes 700 bytes there, and nothing survives a crash. |
| **A file for each range, and a branch in memory while the writes are few** | Chosen. A renewal hashes its whole range again. That costs no more than applying the writes once 3% of the keys have changed, and five minutes change more. |

A short leap commits the branch, so it costs what it did, and keeps the copy's past. The branch ends at one write for each 32 records, where building anew becomes cheaper.
Writes to the copy's own state are kept as writes. The first draft asked for smaller ranges once the branch was full, which would have fetched the same writes once for each halving.

## Which height

A peer's "gone" and "not yet" prove nothing. An import of a snapshot therefore moves to a newer height only four times, ever more slowly, and can still wait two minutes for one that the only running copy has skipped.
Ranges need not choose. A stalled request stays open, and another is made beside it at the newest height. Letting the peer choose the height was rejected, since a liar would choose ones that are about to expire.

The simulation's seed 1636 at a0542b25 then showed a fetch that never ended. A round trip took over half as long as the peers' logs reached. Half of the ranges expired, the target moved for them, and the other half expired meanwhile.
So the target now stays while only a few ranges have expired. With many it must move, or it would expire itself and take all with it.

## Filling the link

`TestAWipedCopyReturnsInLittleMoreThanItsStateDividedByItsLink` fetches 1 GiB in fake time, with round trips of 80 ms. The application is a model that takes no CPU, and the net writes are 200 kB a second. The figures are the time divided by state ÷ link.

| Validators | Link, MB/s | Faults | First version | Now |
|---|---|---|---|---|
| 4 | 40 | | 1.44 | 1.18 |
| 7 | 10 | 2 liars | 1.28 | 1.09 |
| 7 | 10 | 2 stall; a crash | 1.20 | 1.09 |
| 4 | 1.25 | It outlasts the logs | 1.12 | 1.10 |
| 25 | 1.25 | That, 4 liars, 4 stall, and a crash | 1.99 | 1.19 |

Counting the bytes by kind showed three causes, which were mended together.

- The scheduler gave a peer one large call at a time, so the link idled for a round trip after each. A peer that is prompt now gets a second.
- It copied an overdue piece every 4 s, and on a thin link every piece is overdue: 250 of 764 whole ranges were copies. A whole range is now overdue only after twice the usual time.
- Blame ends long before such a fetch does, so the liars sent 124 false ranges. They are now passed over for the rest of it, and sent 16.

A first rule allowed three renewals on their way for each missing range. A fetch that takes k times the logs' reach needs 2k for each, so a test on real stores never finished. Now only one missing range is guaranteed its place.

## Real networks

**Old against new, on a quiet machine of 32 cores.** The workload is `paged.json` at a tenth of its size and its full rate: 3 million accounts in 38 MiB, 30,000 transactions a second, four validators with four cores each, and `--window 160`.
One is wiped after 15 s, and the load goes on for 28 s more. The commits ran alternately, and differ only in the way back, with its first three mends.

| | Before | With ranges |
|---|---|---|
| Seconds until the wiped validator keeps up | 31.9, 27.2, 29.1 | 29.3, 28.7, 28.3 |
| The three large states, each in seconds | 12.3 to 19.0 | 8.5 to 18.8 |
| The p99 meanwhile, ms | 600, 555, 575 | 575, 590, 515 |

So where the old way worked, ranges are no quicker, and cost the others no more. The returning validator's four cores set the pace, and its genesis comes first. All six runs count as failed, against a limit of 28 s that was only the phase's length.

**A thin link and short logs,** once, on four busy cores for all: 2 million accounts in 26 MiB, 1,500 transactions a second, and `--retention 30s`, so the peers' logs reached 30 s. The wiped validator had 40 Mbit/s for its first 110 s.
Its three large states came in 118, 119 and 146 s, which is four to five times the logs' reach. But it rejoined only after 159 s, against that run's limit of 130, and it fetched 659 MB in all, for states of about 400 MB by arithmetic.
That arithmetic was wrong. Measured, an account takes 308 bytes in the three applications together, so the states had about 600 MB and the limit should have been 156 s.

### A link that the ranges fill

The guess made then was right all the same: a dozen ranges for each application queue for most of a short reach. [thin-return.json](../../workloads/thin-return.json) has 1.5 million accounts (460 MB), a link of 40 Mbit/s, a liar, and a crash after 50 s.
With `--reads 20s --retention 20s --window 80` the validator was not whole when the link was freed after 125 s. The model then got a case with a reach of 30 s and 1.5 MB/s. These are its times, over state ÷ link, without and with a liar and a crash.

| Change, each on top of the last | Times |
|---|---|
| None | 2.5 to 2.8, and 2.3 to over 3 |
| Renewals tell the scheduler their size. It had taken each for a whole range, and so sent one at a time to a peer. Missing ranges start at three, one more for each that is prompt, and half as many after a late one. A range is renewed sooner while ranges come late. | 1.05 to 1.55 |
| They start at two | 1.07 to 2.24: the halving and the growth made bursts |
| One fewer after a late one, and lateness is forgotten slowly | 1.09 to 1.16, and 1.15 to 1.27, in 50 runs each |

With a reach of 20 s, the sizes alone and the limit alone each still gave over 3, and both together 2.1. That reach is only four times what one range takes, and was not pursued.
Starting at two also made a small state come in four round trips, which failed `TestALiarCannotCutOffRangesThatAreOnTheirWay`. So the limit holds only once a range has been split.

The real run, with `--reads 30s --retention 30s --window 80` on four busy cores, then took **126 s**, which is four times the reach. The state divided by the link is 92 s, or 103 s after what the chain itself takes: 1.37 and 1.22 times. It ran once.

## No genesis for a wiped copy

A genesis of 52 million accounts took 100 s on a quiet machine, and 15 GB. A wiped copy then needed room for that, the ranges and the new state.

| Option | Verdict |
|---|---|
| The node says at the start whether a genesis is needed | It does not know until it has heard its peers, and an operator may start the application. |
| The application waits to be told | Every tool that asks for its root would have to tell it. |
| **It begins in the background, and reports a root of zeros** | Chosen. The protocol already forbade that root, so the node already retried. The genesis stands still for 30 s after each range, so nothing is lost if the peers go away. |

Only a genesis of over half a million accounts does so, since a smaller one is done before the node has jumped. On a disk with under a quarter free the ranges are also removed as the pages are built. A crash during that step then costs those ranges.

## Serving

The first version compared the two trees by their hashes, and rewound through the log the buckets that it entered. It was simpler, and nobody had timed it. It cost 14 times what the old leap's pages had, so a peer now merges its log again, for one range at a time.
It sorts each unsaved height once for all calls. The first groups of buckets show whether a range has too many writes, and the asker is charged for the log that was read.

| CPU on a busy machine, one run each, a million accounts | Leap and snapshot | Comparing trees | Now |
|---|---|---|---|
| Serving 30 s of 30,000 uniform writes a second (`BenchmarkWrites`) | 0.74 s | 10.7 s | 1.7 s |
| Serving the whole state (`BenchmarkStart`) | 0.18 s | 1.85 s | 0.17 s |
| Importing it | 4.8 s | 4.2 s | 4.0 s |

Serving writes still costs twice what it did. These are too many for eight replies, so each eighth is begun, given up, and served as halves.

A declined range at first cost its asker as much of the serving rate as a chunk. While an application was down everywhere, each node sought eight ranges ten times a second, and had no share left for history. The simulation's seed 160 at eff3f89c showed it.
It first looked like the fault of sharing by power, but failed with a higher floor too. A range that is declined now costs what any other request does.

## The check

`TestNoEditOfAReplyGivesAFalseRange` flips bytes, cuts replies short, and gives each reply for every other range. A write that changes nothing is refused too, so that a peer cannot pad a true reply.
`FuzzRange` makes only a few calls a minute on a busy machine unless it is run with `-fuzzminimizetime 0 -parallel 3`. The simulation's applications have sixteen keys and logs of their own reach, and it plants a bug each in the plan and the fetcher.
A third, which left out the sync of history before the commit, was caught by none of 2,000 seeds. `TestResultsAreDurableBeforeAnImportPassesOverThem` covers that.

## What is left

- The ranges are hashed three times: when they come, at the last renewal, and when the pages are built.

## The target moved for the last few ranges

`TestAWipedCopyReturnsInLittleMoreThanItsStateDividedByItsLink` failed in 16 of 286 runs of its fastest link, with 1.33 to 1.36 times the floor where the usual is 1.18.
That fetch ends just as its target is 32 heights old. If a few ranges were still missing then, the target moved, and all 512 had to be renewed, which took 4 s.

Now the target waits twice as long while only a sixteenth of the ranges is missing. None of 391 runs then took over 1.23 times the floor, and the other six cases are as before.
A first attempt waited for only 16 ranges, and still failed once in 400 runs.

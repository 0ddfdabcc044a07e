# A gate that runs each test once

**The problem.** At `ee4f8228`, `.ci/run` took about 50 minutes on 32 cores, and about half of its recent runs failed on a test that passed the next time.
Its stages followed each other, so for some 15 minutes only a few cores were busy. Half of the time went to the race detector, which ran most tests a second or third time,
and each further run of a test is another chance to fail. The script also named some 30 tests and packages in lists, which a new test could miss.

## The design

`internal/gate` reads every test's source, and runs each test in a process of its own, from one queue of prebuilt binaries. [CONTRIBUTING.md](../../CONTRIBUTING.md#the-gate) says what runs.

| Choice | Why | What else we weighed |
|---|---|---|
| A test's class comes from what it calls, or from a directive in its comment. | No existing test had to change, and a new one needs no entry anywhere. Reading all sources takes under 3 s. | Learning the classes from the skips of `go test -short` is exact, but the longest tests could then start only minutes into the run. It also misses a test that shrinks under `-short` and does not skip. We keep it as a net: a test that was taken for quick, and skipped a part, is run again in full. |
| Tests in fake time run on all cores, under Linux's idle policy. Tests that watch a clock have three quarters of the cores, and only 20 places on those 24. | A network uses about 0.7 cores, in bursts. The idle policy takes what it leaves, and gives way at once. | Two disjoint pools would leave about a third of the networks' cores idle. |
| The quiet tests run last, each on four or eight cores of its own. | They have only ever passed reliably on an idle machine, and tests that write gigabytes slow down everyone's syncs. | A third pool beside the others would save their phase, but shares the disk and the memory bus. We did not try it. |
| No small job passes a large one that waits for places. | The longest jobs are also the widest, and would otherwise start last. | |
| "Changed" means different from the commit in `.ci/last-full`. | It works in a fresh clone, and covers every commit since the last full run. | Comparing with the parent commit would miss a change whenever two commits arrive together. |
| The harness's slots stay, and the gate sets their number. | A test with parallel subtests starts several networks from one process, which the queue cannot see. | Sharing networks between tests would save a fifth at most, and tie the tests together. |

**The price.** A data race that only a real network, a real clock or a slow test reaches is now found by `.ci/run full`, and no longer by every run.

## What each part costs

**The gate has not yet been timed on a quiet machine.** These are seconds of CPU from runs on 32 cores that other work kept at a load of 80 to 340. The dependencies were partly in the build cache.

| Part | Jobs | CPU, s |
|---|---|---|
| Compiling and linking the plain tests | 53 | 640 |
| `go test -short ./...` | 1 | 910 |
| The other tests, except the quiet ones and the simulation. Two long ones were stopped after 180 and 250 s. | 727 | 7,280 |
| The 6,256 seeds, and the test that a seed gives one history | 2 | 3,230 |
| Quick tests in fake time under the race detector, and their builds | 706 | 1,400 and 830 |
| Lint, the release and the models | 3 | 520, 930 and 410 |
| The simulation's planted bugs, stopped with about a third of them left | 1 | over 2,500 |
| The quiet tests and the trials, which took 269 s in all | 17 | 1,490 |

Before the quiet tests that is about 21,000 s, or 11 minutes of 32 cores. So we expect 15 to 16 minutes from a cold cache when the models, the release and the planted bugs all run,
and about 12 from a warm one without them. `.ci/times` comes from the same crowded runs, adjusted by hand for their load.

The hunts for planted bugs ran one after the other, and each ended on one core. They now run side by side and share one worker for each core. We have not measured that gain.

## Chance

The client, the lanes and the fetching of cuts now draw from `internal/base/chance`, which their tests seed. Each component has its own stream, numbered in the order of creation.
One seed for all would have made every client of a test ask the same endpoint first, which would silently weaken the tests that create many clients to meet a liar in every position.
Without a seed, a source passes each draw on to the runtime, so the product and the simulation draw as before. A transaction's salt is not seeded.

We ran the existing tests again and again with a new seed each time, five processes on five cores of a machine at a load of 90 to 170.
All 60 runs passed: 6 of all the client's tests and 39 of its quick ones, and 2 of all the tests of catching up and 13 of its quick ones. That is too few to rule out a test that fails one time in fifty.

No test moved to fake time. The client's tests talk HTTP/2 over sockets, and a third of them also start Node. They would need a transport in memory, and a way to give it to the client.
Most of catching up's tests in real time write to Pebble, which [cannot flush in fake time](../bugs/tests/pooled-channel-of-a-bubble.md).

Two tests of an ABCI application's halt had five seconds in which to stage a crash, and skipped if the machine was too slow. To fail instead would have made their verdict depend on the machine.
They now run a build of the node that starts those five seconds only when the test says so.

## What the first runs found

| Failure | Cause |
|---|---|
| Seed 5508, at `ae5ec46c` | A follower with links of up to a second and one honest peer fetched five heights a second while the chain made ten, and never caught up. It is the known issue that many small faulty validators can keep a replay behind. Later commits draw another history for that seed, which mends nothing. |
| Three tests at `308a2dfe`: one of the command, one of the page, and one of a stalled application | Changes of the same hour had broken them. The load played no part. |
| `TestAnOutageOfOneApplicationCostsNoReceiptWithinTheRetention`, at a load of 230 | Probably the load, since it passed at a load of about 80. After the repair, 39 receipts took the room that 93 had taken before, so we suspect that the client sent its large transactions several times. |
| `TestReadingASmallMegablockTakesLittleMemory`, at a load of 330 | Probably the load, since it passed at about 80. One of the three voters that it needs kept voting nil on the traitor's 33 MB. It stages its attack in real time, so it is now a quiet test. |

One surprise: Linux shares the cores between its automatic groups of processes (one for each `setsid`) first, and applies the idle policy only within each. Beside busy programs of other groups, a job in fake time got a third of a core or less. The gate needs the machine to itself to keep its time.

## The first whole run on a machine that was nearly quiet

At adcc67cb, in a fresh clone on 28 cores, it took 1,137 s, with the models, the release and the planted bugs. It used 21,000 s of CPU, of which the simulation took 6,100 and the other plain tests 7,500.
The tests that need quiet cores took the last 214 s. Of 3,125 tests two failed, and [both were wrong themselves](../runs/changed-tests-after-ee4f8228.md#after-the-first-whole-run-of-the-gate).
Two of the engine's tests take about 400 s each on one core, so they must start first. `.ci/times` now has this run's times.

## The first full run

At 83abbd26, `.ci/run full` took 3,305 s on 32 cores that other work kept at a load of 200 to 500. It used 51,000 s of CPU, of which the race detector took 28,000.
3,399 tests passed, 16 failed and 11 skipped. The models, the planted bugs, every seed, the benchmarks, the examples and the release passed.

| Failure | Cause | Mend |
|---|---|---|
| `TestAnOutageOfOneApplicationCostsNoReceiptWithinTheRetention` | [A bug in the product](../bugs/execution/receipt-missing-after-an-outage.md). | See that entry. |
| `TestAnEarlyAnswerShowsAKeyThatIsAQuorumByItselfItsSpare`, under the race detector | A data race in the test's own rig. It was the only race that the run found. | fd59976b7 |
| Nine tests of the scheduler gave no verdict under the race detector. | Their file has `//go:build !race`, which the gate did not read. | It plans no such runs. |
| `TestADiskThatHistoryHasFilledIsMendedByALowerRetention` | The test took it that a node which stops frees no room. Here 140 MiB were free before the stop and 221 at the next start, which rightly went on. In seven plain runs the stop freed nothing. We suspect what Pebble had reserved. | It fills the disk to the same mark again after the stop. |
| `TestTheStatusOfAValidatorWithRetiredKeysSaysSo` | It read the status once the log had "bad certificate". A connection that the node had accepted logged that 46 ms before its own, and only its own tells it who refuses. | It waits for the node's own. It still fails if the node does not note the refusal. |
| `TestKeysThatOwnNothingCannotFillAValidatorsMemory`, under the race detector | The kit's ballast lets garbage gather, and the detector multiplies that. The application kept 66 to 68 MiB against a limit of 64. It keeps 37 to 48 without the ballast, and 10 in a plain build with it. | Under the detector alone, the test drops the ballast, as at `ee4f8228`. The limit is the same. |
| `TestAnApplicationThatLostItsDataIsReplayedFromAPeersHistory` and `TestExtremeRequestsEndNoNodeAndNoApplication`, under the race detector | Probably the load. The queue gave each such network one place, and so ran twenty at once, where the old script had run six. Each then passed twice on three cores. | Such a network takes three places. No full run has had that yet. |

The fourth and fifth did not depend on the detector, and could have failed the gate too. **No full run has passed**, so `.ci/last-full` still names `ee4f8228`, and the gate still runs the models, the planted bugs and the release.

We also ran 82 of the newest tests, none with real processes, again and again, on two threads of that crowded machine and with a new seed each time. All 5,110 runs passed, but the slowest tests had only a few runs each.

`go test -short ./...` passed in a fresh clone on two cores that the full run also used. It took 15 minutes, and 22 of CPU. Its dependencies were in the build cache, and the machine had the gate's tools, so it was no fresh machine.

### Every earlier test still runs

[A second reader](../runs/changed-tests-after-ee4f8228.md#the-old-script-and-the-new-gate) had compared the old script with the gate's list of jobs. A third, a model that wrote neither script, now compared the names at `ee4f8228` with this run's results. The old script was not run again.

Of 2,845 names of tests and fuzz tests, 2,801 still exist. 2,796 of those ran without the race detector. The other five need a flag or a parent process, and the old script gave them none either.
Besides the planted bugs and the tests of the package and the examples, all that run are in the gate. The 44 that are gone went with these changes:

| Change | Gone | What stands in their place |
|---|---|---|
| Ranges replaced chunks, leases and landmarks | 14 | The same checks on ranges, such as `FuzzRange`, `TestForgedRangesAreRefused` and `TestAFetchOutlastsThePeersLog`. The two tests of hostile importers and the one of landmarks went with their code. |
| Our own core replaced CometBFT's | 8 | Five have new names. Three tested CometBFT's log, queue and internals. |
| Heights in flight replaced the early build | 8 | `TestAKeyEntersNoRoundUnaided` for the two about what a key signs alone. The other six went with their code. |
| Every voter checks every signature | 7 | Four have new names, and three tested checks that were owed. |
| The chain records each start of a key | 4 | Nothing, since peers pass on no stints and none runs an earlier release. |
| Others | 3 | Two have new names, and one tested the exchange of whole links. |

That reader matched them by name and by commit, and relied on the [earlier](../runs/changed-tests-after-ee4f8228.md) [reviews](../runs/review-of-tests-for-heights-in-flight.md) for how strict each successor is.

## The first run that passed

At 5ea246f2 the gate passed: 3,393 tests, with 11 skipped. It took 1,365 s and 23,800 s of CPU beside other work that kept the load at 130 or more. The models, the planted bugs and the release all ran, and the tools were compiled afresh.
That much CPU is 12.4 minutes of 32 cores, and the quiet tests leave most of them idle for three more. So the gate will miss its 15 minutes narrowly until a full run has passed.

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

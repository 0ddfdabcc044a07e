# Tests in tiers

**The problem.** At `be37683` the README's test command ran 1,764 tests, and `e2e` ignored `-short`. `.ci/run` took 34 minutes, stopped at its first failure,
and never ran four tests that the documents cite, nor any benchmark. Three benchmarks had rotted.

All times below are from a 32-core virtual machine that other work kept at a load of 40 to 170.

## What was done

| Change | Its effect |
|---|---|
| Tests that took over about 2.5 s there skip under `-short`, and so do all but two networks of `e2e`. The simulation runs 40 seeds, and only checks that its planted bugs match their sources. | Before, the engine's and catch-up's packages had not ended after seven minutes under `-short`. After the first pass the whole took 129 s and 995 s of CPU. |
| `e2e` is 13 packages over one harness. A script moved each declaration that two areas use, and capitalised it. A dot import kept the tests' text otherwise as it was. | A change can run its own area. All passed afterwards, in 14 minutes with three networks at a time. |
| Slots for networks are file locks, and all packages build into one file, to which each keeps a hard link. | The bound of one network for five cores holds across processes, and the program is linked once. A build changes no test that is under way. |
| A seed's two minutes leave out its waits for a core. | The sweep needs no machine to itself, and runs at the lowest priority beside the tests. So do the models and the benchmarks. |
| Seven long scenes with real nodes no longer run a second time under the race detector. | Two of them needed a stage of their own. It costs whatever races only they would reach. |
| The `-long` tests run in CI. | 243 s with three networks at a time. The longest takes 131 s. |
| Each benchmark runs once, but for those of 100 engines in real time. | About six minutes on four cores. It found that `BenchmarkHeights` hung, since its network gave every call to the last topic served. |

The whole of the new `.ci/run` was not timed with these changes.

## What lost

- **CPU time alone as a seed's limit.** A worker that hangs uses none, and would never fail. So sleep counts too.
- **A prefix `harness.` on every helper.** It would have changed most lines of 13,000.
- **More networks at once.** A network took 0.65 cores on average, so ten would fit. But the stage is bound by the CPU of the tests beside it, and starts come in bursts.
- **Running only the tests that `-short` skipped in the second tier.** Some tests shrink under `-short` and do not skip, and those would never run whole.

## What is left

- Most recoveries in `e2e/history` still get 20 to 100 s by the clock (`Within`). The 40 s in `e2e/signer/slow_start_linux_test.go` stand for the 45 after which Linux breaks a lease, and cannot count heights.
- The tests that write gigabytes take turns at the disk, and are the last of `e2e` to end.
- The engine's tests in fake time run one after another in a plain `go test`, so that package and catch-up's set the length of `-short`.

## What runs under the race detector

With every test of the engine and of catching up, the stage took over 21 minutes at a load of 240, and tests in real time failed for want of a core:
`TestAStrangerCannotKeepValidatorsFromConnecting`, `TestRepliesCountWhileTheyGrow`, `TestALiarCannotSpendTheBackfillsPace` and `TestAPeerThatChoosesWhenAnImportFailsCannotSpoilEveryLandmark`.
Catching up's tests passed in one process, but took 20 minutes there.

So those two packages now run only their short tests under the detector, and the floods of `internal/api` and `internal/mesh` run after the rest. **That is less than be37683 ran under it.** Every test still runs without it, with its limits unchanged.

Two failures of that run are not explained by a slow machine alone, and neither has recurred:

- The landmark test also had a race, whose report was lost. Its failure message reads the chain's height without the lock, which would explain that.
- `TestRestorePastABadPeer` read a batch from the log with an earlier `Until` than its height. The lanes and the fetcher both put that batch, and `Get` may return either copy. By reading, the copy that is kept longer stays findable.

## Scheduling, once a run took 46 minutes

The race stage took 1,630 s: a parallel part that history's tests (940 s) and `e2e` bounded, then the trials (300 s), then the floods (245 s). The same tests still run.

- History's tests have a process each, three at a time on 32 cores.
- The floods begin when the other packages have ended, beside the networks that are left.
- The race detector's packages are compiled during the plain tests, at the lowest priority.
- The simulation, which has that priority too, begins with the short tests.

The trials stay alone, since they have twice failed in company. So do the `-long` tests, one of which sends 10,000 transactions a second.

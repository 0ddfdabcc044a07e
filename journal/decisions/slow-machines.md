# Slow machines as proposers and as needed voters

**Problem.** [On 100 machines](../runs/hundred-machines.md) a third that failed took the p99 to 4 to 24 s with four cores, and to 1.1 to 2 s with eight. Each validator's own timings show why.

| With a third away, ms | Four cores, `paused` | Eight cores, `power` |
|---|---|---|
| A height | 681 | 293 |
| From the proposal to the decision (105 to 120 in calm) | 561 | 232 |
| A verification: the median voter, and the slowest | 5, 266 | 1, 23 |
| The worst machine's time: stolen, and idle | 50%, 8% | 46%, 23% |

With four cores the slowest voter has no CPU left, and nearly half of what its processes use goes to the applications, whose results it must know. With eight it verifies in time, so the rest is probably its delay in passing messages.
In both, machines that lost 20 to 45% still drew terms. With eight cores they built in 74 to 338 ms where the median took 27 to 51, and their megablocks were the p99.

Each figure below is the median p99 of 4 to 6 seeds in fake time, in ms. Runs of one seed differ by up to a half, so differences under a fifth are noise, except in calm. **None is from real machines.**

    go test ./internal/consensus/engine -run 'TestBadDay$' -v -day 16 -among 100 -packet 500us -steal 1.2 -seconds 25 -fault F -seed N

## What was kept

| Change | Fault | Without | With |
|---|---|---|---|
| A starved voter stays off signatures while it is outrun | `paused` | 1,912 | 1,547 |
| Validators whose steps are slow pass their turns | `calm` | 632 | 613 |
| The estimate of one's own build falls slowly | `calm` | 590, p50 403 | 589, p50 384 |
| A new proposer's first build begins sooner | `calm` | 589 | 570 |
| A voter that lacks a polka asks one who has precommitted | `outnumber` | 4,624 | 2,332 |
| It also asks whoever last helped | `outnumber` | 2,332 | 1,875 |
| A voter that lacks the proposal asks a prevoter, once a third has prevoted | `stingy` | 4,284 | 3,135 |
| A proposer is late after one build's time, and not two | `dawdle` | 2,470 | 1,868 |
| Over three fifths can pass a turn, and not only a quorum | `dawdle` | 1,868 | 1,568 |

Both sides of the first row had lagging validators decline without a limit of time. Both sides of the third to sixth had the longer patience that was later dropped.
`outnumber` ran with `-day 31 -packet 400us -behind 10s -seconds 17`. Before all of it `paused` had 2,274, and afterwards 1,681 and 1,366 in two sets of runs. `withhold` went from 1,837 to 1,341.

- **Outrun** means still verifying 40 ms after the block was vouched for, on a machine whose steps take 1.75 times the usual. The second condition came after that row was measured.
  Without it, large cuts could keep a sound machine starved, since it logs them only once they are vouched for. The signatures are owed after a minute all the same, which runs of 25 s do not show.
- **Step times.** The threshold is 1.2 times the median and 2 ms. It comes from the calm phases of the eight-core run: proposers under 1.2 times had a p99 of about 515, and those over the threshold about 620.
  About one validator in nine was over it. A turn that is passed costs a trip at each of two heights, so a lower threshold would lose more than it gains. The rig's proposers differ less than real ones.
  A third that lies can move the median to the honest validators' first quartile, and so gain some terms as deputies.
- **Asking prevoters** was measured together with the row below it. On any one validator's word it gave 1,991 by itself, and 2,442 with that row. But a test demands that one vote causes no ask.
- **Three fifths** gained nothing by itself (2,892), since nobody found the proposer late. It differs from a quorum only among larger sets. Its price is that two fifths of the honest power, and not half, can be misled into passing a turn.

Two mends have tests and no figure. Legs are blamed for a copy's lateness only once they have run for longer than the whole sub-block should take. An owner reminds its peers of a batch after a second and four heights, however slow those are.

## What failed

| Idea | `paused` | Why |
|---|---|---|
| Cutting later while votes are slow, so that the cut is fresher | 2,351 against 2,274, and p50 1,077 against 850 | The slowest voter uses that time to run the cut ahead. |
| Cutting as early as possible | 1,567 against 1,547, and 732 against 633 in calm | |
| Voting on a height before the one below is applied | 1,833 against 1,547 | Not traced. |
| Letting any outrun voter skip signatures | 1,618 against 1,547 | |
| More patience for a copy that keeps its own slow pace | 1,718 against 1,472, and 590 against 613 in calm | One application could stretch its own wait. |

**Not kept, though it gained:** the second round's proposer need not wait for the nil votes of a turn that was passed ([patch](slow-machines-early-round.patch)).
With `-slowness 0.4 -steal 1.1 -stall 20ms -seconds 20`, which resembles the eight-core run, `paused` went from 1,077 to 923, and calm did not gain.
But a key that has lost its record relies on nobody entering a round before a quorum has finished the last, so **the patch is unsafe** as it stands. [A safe form](calm-budget.md) has since been built.

## With 100 validators

These are single runs without the table's last three rows, and without `-among` and `-packet`.

| Machines | Fault | Before | After | Goal |
|---|---|---|---|---|
| `-steal 1.2` | `paused` | 2,770 (15 s) | 1,951; 2,132 | 1,500 |
| `-steal 1.2` | `withhold`, 17 s | 3,257 | 2,796 | 1,500 |
| `-slowness 0.55 -steal 0.1` | `paused` | | 537 | 800 |

## What is left

- A needed voter still runs every transaction. One that cannot sets the pace, and no rule of rounds helps.
- A tardy lane is still trusted again after a number of heights, and the trip in the waits is still half of recent decisions.
- A calm height takes three trips. To hide one needs a proposal before the height below is decided, which CometBFT's blocks do not allow.

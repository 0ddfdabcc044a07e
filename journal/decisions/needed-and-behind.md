# When the quorum needs a validator that is behind

**Problem.** [On 100 machines](../runs/hundred-machines.md) two faults took the p99 to 27 s, where the rig in fake time had shown 2.
In one, a third was paused while a starved validator was 19 heights behind. In the other, a third woke just as another began to withhold.
In both, everyone waits for the slowest of those who catch up, and then for the backlog of that wait.

## The rig

It had no leap, and its starved machines began a fault at the tip. It now has both, and two options that let 16 validators stand for 100:
`-among 100` keeps one bad host and not a dozen, and `-packet 500us` gives each machine the real 2.2 busy cores.
Then `paused` takes 1,595 and 1,481 ms, and `withhold` 2,045 and 1,356, against 2,010 and 2,540 on real machines. With `-packet 800us`, `withhold` took over 5 s, so that was too harsh.

    go test ./internal/consensus/engine -run 'TestBadDay$' -v -day 16 -among 100 -packet 500us -seconds 14 -seed N ...

Each figure is the p99 of one run, in ms, and a cell has one for each seed. Runs of one seed differ by up to a half. **None of this has run on real machines yet.**

## A starved machine that is behind

`-fault paused -behind D`: for so long before the fault, all but the packets of the worst machine take six times as long.

| | D = 10 s | D = 30 s |
|---|---|---|
| Before | 8,785; 4,214; 3,175; 6,889 | 11,201; 7,560; 11,156 |
| A trailing application leaps, if its node is near the tip | 2,437; 2,585; 2,686 | 9,792; 5,047; 5,117 |
| **It leaps to wherever its node is** | **3,800; 1,579; 3,183; 3,922** | **6,141; 4,789; 3,159** |

The wait grew with the backlog, against the design's rule. Only a node that had been away leapt. A copy that kept running did so beyond a window and 20 s of replay, which is minutes of traffic.
It now leaps beyond 16 MiB, or 3 s. It does not if its root has stood still for the later half of the gap, since the application may have been down everywhere. A failure is followed by a pause, and by no snapshot.

The price is that such a copy answers no read at the heights between. On four real validators at 8,000 a second, copies that had been stopped or killed for 18 s leapt in 0.9 and 0.6 s.

**The wait still grows,** since this machine is too slow even to leap at the chain's pace, and its node's own state falls behind too.
That is not leapt while the engine has the certificates. A jump must fetch the IDs of a whole window, so within one it would save little.

## A third wakes as another withholds

`-fault handover -away 12s`. The p99 is of what is sent from the waking on. Each row adds to the one above.

| | p99 | Mean return, s | Jumps of over 5 s |
|---|---|---|---|
| Before | 8,279; 4,352; 4,366; 6,440; 4,461; 10,769 | 3.4 to 4.7 | |
| The survey replaces silent peers after 250 ms | 4,924; 3,885; 9,839; 13,056; 3,364; 6,124 | 2.5 to 5.1 | 2 of 30 |
| A trailing application leaps | 3,809; 5,786; 9,882; 8,034; 6,213; 9,771 | 2.5 to 4.9 | 3 of 30 |
| **The jump begins with the peers that answered the survey** | **3,462; 3,344; 4,163; 3,337; 2,493; 8,988** | **2.3 to 3.0** | **None over 1.2 s** |

With 31 validators and `-packet 400us` it went from 5,706 and 12,100 to 3,683 and 5,108.

- The survey waited 2 s for any silent peer, counted it as saying "nothing missed", and so often chose a replay. Mending that alone gained nothing in the p99, since more nodes then met the next fault.
- A jump's first request is alone. The [scheduler](pull-scheduler.md) allows one spare copy, so each further silent peer cost 4 s. Half of those who have the height are silent,
  and the quorum needs the unluckiest of 33, who meets about five in a row.

**What is left.**

- A peer that answers the survey and withholds the rest still costs 4 s.
- In the sixth seed a proposer that had lost a fifth of its time led two terms, and drained 41,000 a second. `late` allows for the work of the cut, so under a backlog it catches only a proposer that is over twice too slow.
- A starved voter checks signatures again after 3 s, and whenever it may soon propose. With 30 s and without the second rule the row above the last had 3,726; 4,414; 6,932; 6,897; 2,941; 10,622.
  That is within the noise, and the last seed lost 15 honest rounds, so it was not kept.

## Four attacks on terms and vouching

These were made by a reader who had not written that code, on whole nodes in fake time.

| Attack | Result | Test |
|---|---|---|
| Censor a lane (`shun`), now also telling no holdings and passing no faulty turn | 776 ms with 7 validators, and 1,300 with 16 uneven ones | `TestALaneThatProposersShunSettlesWithinTwoSeconds` |
| Frame honest proposers (`frame`) | It works. No round fails, and the p99 is 930 ms. | `TestFramingHonestProposersFailsNoRound` |
| Keep a term | No single term was kept. But a framed proposer's deputy builds, and so is the next deputy: **three of ten built 59 and 68% of the heights.** When they also censor (`usurp`) they are deposed, and build 17 and 22%, with a p99 of 1,000 ms. | `TestNoTermLastsOverTenSeconds`, `TestADeputyCannotKeepTermAfterTerm` |
| Forge through vouching (`forge`) | Nothing was accepted. With a threshold of one vote less, the forgery commits. | `TestAThirdCannotForgeThroughVouching`, which is new: only its parts had tests |

The rig's `inject` had never sent its stray batches, since it looked for the faulty before they were chosen. Its earlier figures lack those.

# The pace of heights

## The problem

[On 100 machines](../runs/heights-in-flight-on-100-machines.md) an interval of 50 ms gave heights of 112 ms, because any one slow validator could ask for longer ones, and some always did.
With a third paused, blocks queued three deep behind the precommits, and the timeouts grew with that queue. Three rules in two packages decided when to cut: the slot, lingering while idle, and relief.
The last two slept inside the build, so the engine dated its own cut wrongly and reported the sleep as its build time.

## The decision

The engine alone decides when to cut, in `cutDue`. [The design](../../docs/design/rounds.md#the-pace-of-heights) has the rule. The executor only answers whether a height is worth its cost now.
Relief takes over a fifth of the power, which is still one validator of four. New networks have 50 ms again.

**The risk that we took.** A few stragglers among 100 now get no longer heights, and may be further behind when a third fails. We rely on quicker catching up for that.

## Ranking the rules

[A model](pace-model.go.txt) has 100 validators in four regions 80 ms apart, with only the three steps of a height. A third of the hosts take 15 to 60% of the time, in lognormal stalls with a median of 15 ms. The proposer has a good host.
We chose the stalls by eye. With a third paused and 125 ms it gives 554/1,197 and heights of 160 ms, where the machines gave 545/1,165 and 149. Each figure is the mean of three runs of 200 s, and leaves out the client's trips and the lanes' batching.

| p50/p99 in ms, and a height | Calm | 33 paused | 30 paused | Syncs of 50 ms |
|---|---|---|---|---|
| Every 125 ms | 264/330, 125 | 554/1,197, 160 | 315/421, 125 | 312/379, 125 |
| Every 50 ms, three in flight | 229/275, 54 | 572/1,224, 154 | 305/422, 76 | 368/417, 94 |
| Two in flight | 242/311, 81 | 527/1,142, 197 | 309/439, 107 | 302/370, 105 |
| Once the parent has its polka | 259/326, 115 | 518/1,125, 226 | 324/448, 143 | 307/374, 115 |
| Once the height two below has its polka | 231/279, 58 | 571/1,223, 154 | 304/418, 77 | 368/417, 94 |
| After the precommits' median step | 229/275, 54 | 549/1,191, 160 | 302/416, 78 | 356/413, 94 |
| **After a tenth more than that** | 229/275, 54 | 538/1,178, 166 | 301/418, 80 | 302/366, 102 |
| So that the polka is due as the parent is decided | 229/275, 54 | 532/1,177, 170 | 302/416, 79 | 300/360, 95 |
| No waiting for the parent's decision at all, which a signer cannot allow | 227/267, 50 | 428/976, 50 | 279/372, 50 | 274/315, 50 |

**No pace rescues a paused third on such hosts.** We had expected the queue to matter there, and it is 4% of the p99. That p99 is one needed machine's long stall, and even precommits that waited for nothing would miss 800 ms.
Three more validators to spare bring it to 420. The pace does matter where the step is steadily slow, as on a slow disk or with a remote signer. Exactly one step is too little, since a queue that has formed then never drains.
As built it goes by the mean step, with no height counting for over twice the median. The median missed the grant that a slow signer is asked for at one height in eight.

## What each change gains

| Change | Rig | Before | After |
|---|---|---|---|
| 50 ms in place of 125 | `trial`, 4 validators 80 ms apart, 10,000 a second, three runs each on a shared machine: calm p99 | 360, 346, 340 | 282, 280, 362 |
| | The same with one paused | 416, 434, 424 | 364, 358, 438 |
| | The same: CPU in calm, µs a transaction | 78, 72, 74 | 98, 96, 103 |
| | `TestBadDay -day 16 -among 100`, two seeds: calm p99 | 460, 445 | 379, 383 |
| | `TestSurveyOfThePace`, 22 engines, two seeds: calm p99 | 343, 392 | 307, 373 |
| | The same with a third paused | 767, 608 | 783, 642 |
| A successor's wait for its proposal begins anew | `TestBadDay -day 16 -fault paused -leaders 1`: onsets with a failed round | 3 of 6, p99 1,790 to 2,280 | 0 of 12, p99 660 to 1,320 |
| A voter fetches a proposal from any prevoter | 13 engines, whose leader and three others stop with their messages in flight: onsets with a failed round | 31 of 40, mean p99 1,026 | 5 of 40, 627 |
| A missing transcript is asked of two peers at once | `TestAValidatorThatMissesOneTranscriptGoesOnVoting` | Two heights missed | One |

With a remote signer that takes 10 ms, a height of that `trial` takes 66 ms. The calm p99 was 314, 312 and 334 against 318, 296 and 525 without, with the data in memory. The host took 21% during the last.
On the shared disk it was 328, 1,570 and 860. The two slow runs each had a few seconds of slow precommits, which we put down to others' writes and did not confirm.

These were not measured by themselves.

- **A trip leaves out the time for which a polka has waited for its parent.** That had made it about half longer while blocks queued.
- **A validator that has just caught up declines the first two places for 8 s.** On the machines two woken validators led for 3 s and left batches out. Complaints end only a term, and whoever has just built is the next term's deputy.
- **A proposer hands on after one build that takes over twice as long as its predecessors'.** The first version went by one predecessor's word, with which a single liar could take half of all heights.
- **Over 70% of its cores, a validator asks for relief.** At 150,000 a second, 125 ms heights had cost a sixth less CPU.

## On 100 machines

`onset.json` ran once on 769b057b, which has all of the above but the fetch from any prevoter. **It missed every limit on a p99 but that of the withholding's onset.** The hosts were the worst yet: the median machine lost 13% of its time, and at least three lost over half.
So it is no fair comparison with the earlier runs, whose median lost 8 or 9%.

| p50, p99 in ms | Calm | A third paused | They wake | A third withholds | 100,000 a second | A region killed |
|---|---|---|---|---|---|---|
| Before | 304, 530 and 298, 418 | 460, 4,780 and 545, 1,165 | 326, 2,120 | 2,680, 8,850 | 402, 1,010 | 420, 610 |
| Now | 292, 450 | 1,020, 3,260 | 306, 1,160 | 570, 1,180 | 400, 630 | 730, 1,500 |
| A height now | 68 | 255 | 79 | 150 | 101 | 190 |

- **Calm's tail is four slow builders.** From a transaction's arrival at the proposer to its decision, the p90 was 269 ms and the p99 347. Every height in that tail had a build of 68 to 144 ms, or followed one, where the median took 27.
  Their steps took 4.3 to 8.4 ms against a median of 3.8, and a validator declined only above 6.6, since the rule allows 2 ms on top of a fifth. That allowance was chosen for heights of 125 ms, and now follows the interval.
  By their mean steps, it would have kept out four of the seven builders that averaged 50 ms or more, where it could catch one. In `TestBadDay -day 22` the p99s are now 511, 794, 479 and 525, which is within the noise. No machines have run it.
- **With a third paused, five machines set the pace, three of which lost 52 to 64%.** One took 230 ms to apply a height and 490 to verify one, where a good machine took 7 and 6.
  Their busy and stolen time came to about 90%, so they had no CPU left, and only less work for each height can help them much.
- **The risk showed.** As the pause began one straggler was a second behind, which made that onset's p99 1,590 ms. Eleven validators asked for relief in calm, and got none.
- **At 100,000 a second the build is the interval:** 69 ms at the median, and 130 to 180 on slow builders.

## A slow voter's queue

With a third paused, the median transaction waited 129 ms for its cut, and then 712 for the decision. The slow voters were two blocks behind, which the model above lacks, since its verifications cost almost nothing.
So we tried three more rules on whole nodes: `TestBadDay -day 13 -among 30 -steal 1.3 -fault paused -seconds 14`. Two seeds are left out, in which some clients were never answered under any rule.

| The cut also waits | Seeds | Mean p50, p99 in ms | Honest rounds lost |
|---|---|---|---|
| For nothing | 15 | 801, 2,304 | 8 |
| **For the polka two below** | 15 | 680, 1,898 | 2 |
| For nothing | The first 4 | 801, 2,807 | 5 |
| For the parent's polka, while polkas take over 250 ms | 4 | 1,863, 4,545 | 1 |
| For as long as polkas take, less 120 ms | 4 | 905, 2,836 | 3 |

The second won on the p99 in only 11 of the 15 seeds, so its gain is not certain. It would lengthen a calm height by about 5 ms, and so applies only while a trip takes over two intervals. The table was measured without that condition.
A first condition, that the open height's polka be late, let three blocks go out together after each wait.

## One straggler is enough after all

Asking for a fifth of the power was wrong. On the same 100 machines, [a pause's p99 was 2,680 ms at an interval of 50 and 1,340 at 125](../runs/heights-in-flight-on-100-machines.md#the-third-answer), and most of the difference lay in the fault's first four seconds.
Seven validators had asked for relief in calm and got none. We infer that they were behind when the quorum came to need them.

So any validator's request counts again, as it did before this rule. A network with a straggler runs at 125 ms, and one without at 50. That gives up about 90 ms of the calm p99 on such hosts, to halve it under faults.
The other choice was a default of 125 ms, which would take the gain from healthy networks too. The new rule has not run on 100 machines: we expect the figures of 125 ms there.

## What is left

- The gap at a change of proposer is a build, a trip and a verification, or about 85 ms. It comes at every eighth height, and so sets the calm p99.
- Machines that lose a quarter of their time still build 10 to 35% of the heights in `TestBadDay -day 22`. The engine's rule for a validator that often votes last made no difference there: p99s of 525, 689, 629 and 558 with it, and 641, 751, 507 and 508 without.
  A stricter comparison of step times would let liars take more terms.
- Repair serves only the open height. So a proposal that stopped halfway above it can still split round 0, as in most of those 5 of 40.
- The justification's sync and the record's could be one, for 1.8 ms and a new stored form. The model gains nothing from that.
- `Book.Heights` and `Book.MaxLag` count nominal intervals, so while heights are lengthened to 125 ms their "two seconds" are five. A trailing validator then votes and answers for longer, turns to catching up at 0.9 s in place of 0.4, and asks for relief later.
  In the records of 100 machines we found no slow spell that waited on one of those thresholds, and left them. We did not try the other way.

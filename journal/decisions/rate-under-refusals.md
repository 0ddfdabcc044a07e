# Settling all that a network can while it refuses

## The problem

With [the door's shares](shares.md), `starved.json` settled 27,000 of 30,000 a second and had a p99 of 17 s. With the door open it had 5.9 s.
We sampled each validator's metrics and CPU every few seconds, and profiled the starved one. A sound validator used 1.4 of its two cores while heights took a second.
Our first guess, that refusals burn the CPU, was wrong: reading and refusing submissions took 2% of the starved core.

## Five causes

| Cause | How it showed | Change |
|---|---|---|
| The queue of 0.8 s holds three heights, so slow heights cannot grow. | On a host that took a quarter of the time, 18,100 a second settled, and 29,300 with the door open. | 1.6 s, falling to 0.5 s as the offer rises from the speed to twice that. |
| The ledger has 46% of the traffic, so its retries made it a flood. | In the model: `TestTheLargestApplicationsRetriesAreNoFlood`. | A flood must also be offered twice what the others have. |
| Retries doubled only while receipts were about as quick as ever. | After the load had ended, 300 a second settled while a third was unanswered. | The bar falls by up to 0.5 s once refusals end. |
| Every validator that was a little late took itself for starved. All then idled until the proposal, passed their turns and called themselves busy. | Sound validators took up to half of their signatures on others' word. | One that has just checked a proposal before a third did is not starved. |
| Clients leave busy validators for a few lanes, and the bound against a flooding lane held cuts to half the speed. | Five heights' worth was unordered, and a fifth of the requests were hedged. We inferred the cause. | Three quarters of the speed, unless one application has more than all others. |

Only the fourth was measured by itself, in fake time: `-day 16 -among 100 -packet 500us -steal 1.2 -fault paused` went from 1,476, 1,469 and 1,637 ms to 1,432, 1,293 and 1,523, which is within that rig's noise.
Real runs differed more by their host's load than by any one change.

## Junk

What enters the door counts against its application only until it is checked, unless it is admitted. So replays and unfunded transactions use up no share.
Forgeries are dear to check, so they count against their host and application. Counting them against the host alone would shut out all users of a gateway.

## What failed

- **Two checking workers on two cores** had both the worst and the best run of `starved.json`, and were not kept.
- **Not being starved for as long as the last vote was among the first** made a returning validator propose a backlog that it had not checked. `TestABacklogDrainsAtTwiceTheRateAtWhichItCame` failed 2 times of 12, and 0 of 36 once that lasted a second.
- **A queue of 1.6 s divided by the load** left the admitted of a twofold overload a p99 of 2.9 s. **A floor of 0.45 s** settled just under 90% in the model.
- **A shorter queue split a flood of bundles** over two applications, since refusals made the second the busiest. What is refused now counts for that too.

## Results

On a quiet machine of 32 cores, at ebc80f5e, with the shipped client. That build also had others' savings of CPU. Times are p99s in ms.

| Workload | Result |
|---|---|
| `starved.json`, three runs: `starved` and `waking`, against 1,500 | **1,570** and **1,960**; 770 and 845; 1,380 and **2,240**. All was answered, at the full rate. |
| `rush.json`, 4 validators of 4 cores: bystanders | 625, 545, 500: passed |
| The same for 12 s, while one validator has no door and is sent 90,000 a second; and 60,000 beside a crowd | 690; 580. Bystanders entered at the other three, and that one proposed honestly. |
| `surge.json`, shortened | passed |
| One core, 66,000 a second, one try | 27,700 settled, the admitted had 1,310, and from 5 s after it 416 |
| Two cores, 126,000 a second, one try, on an earlier build with a floor of 0.45 s | 52,700, 1,450 and 565 |

Earlier builds, without the fifth change and on a host that took time, had from 795 to 59,500 in `starved.json`.
With retries, one core settled 24,500 of 81,000 a second on a shared machine. New requests had 1,950 from 5 s after it, while a million old ones drained.

## What is left

- The starved core is full at 30,000 a second with few signatures: the node has half, and the applications 40%. It does lose its clients.
- Those runs gave a mix the whole speed. But lanes that flood three applications count as a mix, and then made each height longer than the last. Three quarters ends that, and has had no real run. [It has since gone back to half](../bugs/lanes/mixed-floods-made-larger-cuts.md).
- After a halt of 10 s on 100 machines, heights took 650 ms. Refusals do not explain that.

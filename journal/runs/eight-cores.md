# 100 validators of eight cores

## The question

On four cores, every collapse began with a machine that was short of CPU. What is still slow when CPU is not short, and what gives way first at 100,000 a second?
One machine cannot tell: it carries four validators at that rate, and their costs are mostly their clients'. A hundred have 100 lanes and 99 connections each.

The smallest cluster that answers it is 100 validators of eight cores and a generator in each of the four regions. They run f65af9c1: `bad-day.json`, and then `peak.json`, with profiles.

## The answer

One run of each, with a yardstick of 63 µs. The median machine lost 1 to 5% of its time, and the worst three of a phase 24 to 60%. No rule was broken, and every request was answered. The two took 262 core-hours.

**The bad day does not collapse, and misses six limits.** Calm phases had a p99 of 470 to 490 ms.

| Phase | Limit | p50 | p99 | ms a height |
|---|---|---|---|---|
| `paused` | 800 | 545 | **1,125** | 246 |
| `waking` | 800 | 398 | **925** | 177 |
| `power` | 800 | 630 | **1,250** | 293 |
| `rebooting` | 800 | 416 | **1,245** | 188 |
| `slow_links` | 1,000 | 388 | 645 | 172 |
| `together` | 1,000 | 520 | **1,075** | 216 |
| `equivocate` | 1,500 | 394 | 615 | 168 |
| `withhold` | 1,500 | 790 | **2,020** | 352 |
| `inject` | 1,500 | 390 | 595 | 164 |
| `lie` | 1,500 | 382 | 630 | 164 |

The last of a third was ready 12 s after its pause, 34.5 s after its power cut and 10 s after its kill.

**The peak's rate is carried, with a long tail.** A generator that lost time was late in three phases, so the run has no verdict.

| Phase | Limit | p50 | p99 | Settled a second | Attempts |
|---|---|---|---|---|---|
| `peak` | 600 | 645 | 2,580 | 98,700 | 1.14 |
| `region` | 2,000 | 755 | 3,700 | 102,100 | 1.16 |
| `return` | 1,000 | 1,010 | 9,700 | 100,600 | 1.27 |
| `step` | 1,000 | 1,500 | 11,650 | 116,200 | 1.44 |

In `peak` a transaction cost 42 µs, of which the node took 26. A build took 129 ms, half of it waiting for segments, and the votes 141.
The tail was the same for every application, so it arose before ordering. [Hand-offs](../decisions/hand-offs.md) are the likely cause.
In `step` the lanes held 114,000 transactions, which is all the credit that they have in a flood.

## The second question

Is the peak's tail gone with those changes and the cheaper returns, and what gives way next? Hand-offs begin at eight validators, and one machine carries four at this rate.
The smallest cluster on which clients load lanes unevenly, and some hosts steal time, is about 24 validators of eight cores and four generators. It runs `peak.json` on f65af9c1 and on the new build.

## The second answer

**The tail is gone at this size.** One run each on the same machines, the new build first. It was cbe0b07e with the shares at the door and the first savings on signatures, and had charges on.
The median machine lost 2 to 12% of its time. The older build's run has no verdict, since its generator was late. The two took 53 core-hours.

| p99 in ms | Limit | f65af9c1 | New |
|---|---|---|---|
| `peak` | 600 | 855 | **665** |
| `region` | 2,000 | 1,970 | 960 |
| `return` | 1,000 | 2,090 | **1,185** |
| `step`, 150,000 a second | 1,000 | 6,600 | 980 |
| CPU in `peak`, µs a transaction | | 41.9 | 35.6 |
| Most memory, MiB | | 8,378 | 6,729 |
| Sent again for a late receipt, in `step` | | 514,556 | 9,378 |

The run cannot say which change gave how much. With a quarter dead, heights took 235 ms in place of 152, and 212 in the older build: the quorum then needs the machines that lose time.

## The third question

Does that hold among 100? The older build's p99 in `peak` was 855 ms on 24 machines and 2,580 on 100, so the smaller cluster cannot tell. The first cluster's size runs `peak.json` once, on c2e09d58.

## The third answer

**It holds, but for the step.** One run on other machines, with charges on and a yardstick of 59 µs. The median machine lost 2 to 7% of its time, and the worst 45 to 54%. No rule was broken, and every request was answered.

| Phase | Limit | p50 | p99 | ms a height | f65af9c1's p99, on other machines |
|---|---|---|---|---|---|
| `peak` | 600 | 440 | **685** | 163 | 2,580 |
| `region` | 2,000 | 488 | 695 | 179 | 3,700 |
| `return` | 1,000 | 462 | 735 | 172 | 9,700 |
| `spikes`, bystanders | 1,000 | | **1,430** | 176 | 1,260 |
| `lull`, 30,000 a second | | 356 | 480 | 149 | 570 |
| `step` | 1,000 | 1,210 | **3,520** | 319 | 11,650 |
| `after`, from 5 s | 600 | | **890** | 185 | 7,550 |

`step` settled 136,000 a second, with 814,000 refusals as overloaded and a longest wait of 15.3 s. Its validators used 4.2 of their eight cores, so CPU was not the limit on the median machine.
On the five that we looked at, most refusals were the door's, so its queue may have capped the rate once heights had slowed.
The run took 118 core-hours. Another 56 were wasted on a cluster that we gave a start time which had already passed.

## The fourth question

Since then a proposer checks signatures beside its build, a passed turn costs no trip, returns are cheaper, and the door's queue is longer. Each gained in fake time or with four validators.
Do they bring the bad day's six missed limits, and the peak's four, within reach? Only real machines have the uneven delays that set the pace with a third away, and 24 of them did not show the peak's tail.
So the first cluster's size runs `bad-day.json` and then `peak.json`, once each.

## The fourth answer

**No. The machines were slower than any before, so the run cannot show what the changes gained.** It ran 5850e844, with a yardstick of 85 µs against 59 to 63.
The median machine lost 3 to 9% of its time, and the worst three of a phase 44 to 70%. No rule was broken, and the bad day's requests were all answered. The two runs took 263 core-hours.

| Phase | Limit | p50 | p99 | ms a height |
|---|---|---|---|---|
| `warmup` | | 360 | 550 | 161 |
| `shared`, bystanders | 700 | | **1,015** | 167 |
| `local` | 800 | 460 | **805** | 194 |
| `paused` | 800 | 975 | **1,720** | 469 |
| `waking` | 800 | 374 | **1,430** | 182 |
| `power` | 800 | 815 | **1,530** | 387 |
| `rebooting` | 800 | 374 | **910** | 176 |
| `slow_links` | 1,000 | 545 | **1,750** | 272 |
| `together` | 1,000 | 520 | 815 | 220 |
| `backlog`, from 8 s | 800 | | 545 | 174 |
| `equivocate` | 1,500 | 428 | 950 | 188 |
| `withhold` | 1,500 | 905 | **1,820** | 384 |
| `inject` | 1,500 | 426 | 610 | 168 |
| `lie` | 1,500 | 362 | 575 | 158 |

The last of a third was ready 5.5 s after its pause, 16 s after its power cut and 9.5 s after its kill. No phase but `no_quorum` took over 1.1 attempts a request.

**With a third paused, both votes wait for starved machines.** These are means, in ms from a height's opening.

| | Validator 99 | Validator 88, which lost 57% | 99 in calm |
|---|---|---|---|
| Its prevote leaves | 41 | 175 | 62 |
| Its precommit leaves | 317 | 313 | 113 |
| The height ends | 469 | 469 | 167 |

So even the most starved machine waits for another. Each step takes the worst of several machines' stalls, and precommits, which need no execution, take 150 ms for a trip of 40.

**The peak has no verdict.** One generator's machine lost two thirds of its time, fell 10 s behind and gave two phases up.
Another generator saw p99s of 515 to 1,340 ms in the 5 s windows of `peak`, 770 to 1,160 in `region` and 1,310 to 2,140 in `step`, under somewhat less than the full load. The last killed validator needed 76 s to return.
Four validators' records were lost, since we gave the machines back before seeing that they had not been copied. The next run should have eight generators.

## The fifth question

What does today's build do at the peak? The only verdict is c2e09d58's, and the void run hinted at a slower return and a quicker step.
One machine carries four validators at that rate, and 24 machines did not show the tail of 100. So 100 validators of eight cores run `peak.json` once, with eight generators of six cores.

## The fifth answer

**It misses two limits, by 20 and 5 ms, and carries the step.** One run of a74bab03, with a yardstick of 60 µs. The median machine lost 1 to 4% of its time after the warm-up, and the worst of a phase 27 to 41%.
No rule was broken, and every request was answered, with no refusal. The run took 120 core-hours.

| Phase | Limit | p50 | p99 | ms a height | c2e09d58's p99, on other machines |
|---|---|---|---|---|---|
| `peak` | 600 | 416 | **620** | 160 | 685 |
| `peak`, bundles | 600 | | 590 | | |
| `region` | 2,000 | 462 | 780 | 171 | 695 |
| `return` | 1,000 | 424 | 685 | 162 | 735 |
| `spikes`, bystanders | 1,000 | | 765 | 158 | 1,430 |
| `lull`, 30,000 a second | | 308 | 414 | 144 | 480 |
| `step` | 1,000 | 525 | 830 | 179 | 3,520 |
| `after`, from 5 s | 600 | | **605** | 153 | 890 |

A transaction cost 33.8 µs in `peak`, of which the node took 22.2. The last of the 25 killed validators was ready after 23 s, so the void run's 76 s did not recur.
In `peak`, the median entry validator's p99 was 605 and the worst one's 960. A read took 2.7 attempts, which we have not traced.
The worst machines lost less time than in the third run, so not all of the gain is the build's.

## The sixth question

The bad day has no run on today's build. Its last one, on slow machines, had `slow_links` at 1,750 ms where an earlier build had 645. Is that a regression, and which limits are still missed?
Seven validators on one machine pass every phase, so they cannot tell. The fifth cluster's size runs `bad-day.json` once, on b70e1037.

## The sixth answer

**It still fails.** One run, with a yardstick of 63 µs, for 169 core-hours. Up to the pause, the median machine lost 3 to 6% of its time, and the worst 44 to 61%.
The p99 was 1,910 ms in `paused`, 815 in `power` and 860 in `rebooting`, against 800. It was 1,520 in `withhold`, against 1,500.
`slow_links` took 1,165 against 1,000. That lies between the two earlier runs, so whether it has regressed stays open.

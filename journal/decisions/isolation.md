# Keeping a slow application from the others

The three choices stand. The fixed waits have since been replaced by the [budget](budget.md), and the retries of costly bundles by [the scheduler](scheduler.md).
[returning.md](returning.md) and [tail.md](tail.md) have later rules for copies that stall.

## The problem

Each of twelve applications spikes for 3 s once in a hundred seconds, so one second in nine begins a stall somewhere.
If each validator spikes on its own, about 30% of them have some application stalled at any moment. Three choices
decide what that costs, and each was built both ways.

All runs are at 30,000 tx/s on 4 validators, each on a four-core virtual machine of its own, 80 ms apart, with
one-second blocks and the workload unshortened. The sides of a comparison ran at the same time on different machines,
once each, so small differences mean nothing. To repeat one, check out the commit named and run
`go run ./cmd/trial run workloads/spikes.json --validators 4 --cores 4`. The losers were measured as those changes on
top of the same later commit as the winner. The rows for 31 validators ran half an hour apart.

## Waiting for every application, or leaving a slow one out

The loser is `b488324`: proposer and verifiers wait as long as it takes, as a plain multiplexer does.

| `spikes.json`, in ms | Limit | Wait for all | Leave it out |
|---|---|---|---|
| `shared`: p99 of bystanders | 2,000 | 10,850 | **1,610** |
| `shared`: p99 of the exposed | 8,000 | 10,200 | **5,650** |
| `shared`: longest gap | 2,800 | 6,253 | **1,841** |
| `local`: p99 of all | 3,000 | 39,400 | **1,750** |
| `input`: share ever answered | 100% | 41% | **100%** |

We expected waiting to be better for the exposed, who are spared the round of reports. It is worse even for them: a
stall fails the round, the next proposer builds another cut, and the costly single runs again. It ran 74 times where
isolation ran it 12 times, which is once on each validator. From `input` on the network never caught up, and the load
generator drowned in retries, so that run's later figures show only that it collapsed.

## Voting only on one's own results, or on a quorum's reports too

The loser is `d105dab`: it leaves a slow application out, but a validator whose own copy is late votes nil.

| `spikes.json`, in ms | Limit | Own results only | Reports too |
|---|---|---|---|
| `local`: p99 of all | 3,000 | 3,300 | **1,750** |
| `local`: longest gap | 2,800 | 2,128 | **1,517** |
| `local`: mean block interval | | 1,071 | **1,000** |
| `shared`: p99 of bystanders | 2,000 | 3,660 | **1,610** |
| `local` on 31 validators at 45,000 tx/s: p99 | 3,000 | 5,400 | **1,720** |
| The same: mean block interval | | 1,176 | **1,000** |

What reports give up: a late validator's vote says "more than two thirds told me this", not "I computed this". A result
still commits only if a quorum computed it, since those two thirds claim to have computed it, and a wrong result needs a third of liars either way.

## One call a leg, or passes

The loser is `206ede6`: the proposer resolves one leg at a time. Verifiers keep their single call in both.

| `hot.json` | One call a leg | Passes |
|---|---|---|
| `one_pool`, 1,800 bundles a second: share ever answered | 95.5% | **100%** |
| `one_pool`: p99 of bundles | never | **1,430 ms** |
| `many_bundles`, 6,000 a second: share ever answered | 81.4% | **100%** |
| `many_bundles`: p99 of bundles | never | **1,540 ms** |

By those shares the proposer got through about 400 bundles in its 400 ms. Singles were not starved even then: the queue
of bundles filled, and the rest went on. [bundles.md](bundles.md) has the benchmark.

## The numbers in the policy

- **A proposer waits 200 ms, plus 8 µs an item,** before it leaves an application out. That is about five times the usual
  cost, and long enough for reports on its cut to come back from 80 ms away. Only the first proposer of a spike pays it.
- **A verifier waits 600 ms, plus 5 µs an item.** It pays that only if a spike begins between the proposer's run and its own.
- **A bundle that overran is tried last, 1, 2, 4, 8... heights later.** One that merely met a spike runs at the next
  height. A costly one costs a few proposers 150 ms each, and expires.

## What short blocks brought out

All of the above passed with one-second blocks. With 250 ms blocks `spikes.json` **failed** twice over.

On 31 validators, `shared` had a bystanders' p99 of 3,020 ms. The time between a proposer's run and the verifiers' is
now a large share of the interval, so a spike often begins in it and fails the round. One spike failed two rounds: it
reached 15 validators in the first and the other 16 in the second. A proposer of a later round then left out an
application that was still stalled on its own node. The next section replaced that.

On 4 validators, 20 reads were never answered after `hang`. Twenty seconds were now 80 heights, so the application
caught up by replay, which hashes only at checkpoints, and the heights that those reads named existed nowhere. Replay now
stops 30 s short of the tip, by the same figure that the kit keeps.

Both runs then passed: on 31 validators the bystanders' p99 was 1,880 ms, which is still close to its limit. Review
found that the first cure starved an application that is always slow, if first rounds always fail. So such an
application still settles whatever a quorum has reported.

## Copies that hang elsewhere

A proposer judged an application by its own copy. With one validator of four down and one copy hung on another, every round of the healthy two failed, for all applications.

| Option | Why it lost, or won |
|---|---|
| In later rounds, settle only what a quorum has reported | A hang on legs fails the first round of every height. Liars can show their reports to proposers alone. |
| In later rounds, settle nothing | Rounds are also late when proposers are absent, and other applications would never settle. |
| Leave out whatever anyone complains of | One liar censors it for ever. |
| Always wait for a quorum's reports | A round trip more at every height. |
| **Validators say that they are late, and lots are drawn** | Chosen. |

A validator that refuses a proposal for want of a result says so at once, and calls its copy late until that has run the like. While a quorum is present and on time, nothing changes,
and liars alone cannot spoil that. Otherwise a proposer settles only what a quorum reports, and offers new work in half the rounds, which costs its patience and no round.
After a refusal at this height, every second round leaves the application out, and the others draw lots. So a height commits at the next round of the first kind
that has an honest proposer, and a slandered application gets in sooner or later. A dispute still stops every megablock.

On 4 validators at 1,500 tx/s, with one killed and `names` paused on another for 20 s, the longest gap between heights fell from 3,115 to 239 ms, in one run each.
Our first version let any finished segment clear a copy's lateness, and a copy that crashed on legs then failed a round at every height.

## What is still weak

With a costly single (`input`) and one-second blocks, the exposed p99 was 7,850 ms against a limit of 8,000. An
application runs its segments one after another, so costly singles that come close together add up. Nothing here
makes a slow application faster.

If copies that hang and Byzantine validators together hold a third of the power, every height with work for that application loses a round or two. If the liars also slander the
others, a bundle of k applications gets its lots at only one height in 2^(k+2), so long ones expire.

There are no fees, so many keys with legs near the meter's limit can keep one application's bundles waiting ([turns.md](turns.md)).
None of the twelve has a method that costly.

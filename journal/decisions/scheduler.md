# One scheduler for a height

[docs/design/scheduling.md](../../docs/design/scheduling.md) has the rules. This is why. The door's figures are from before it was [tuned again](rehearsal.md#the-door).

## The problem

Past about 12,000 bundles a second on the target rig (100 four-core validators, 80 ms apart) the network collapsed, and stayed so after the load had gone. Three attacks starved other people's bundles cheaply.

| What we saw at `c808963` | Cause |
|---|---|
| Heights of 1 to 3 s, and payments that waited 4 to 60 s | A settled bundle earned 400 µs and cost 60, so the passes ran on to a deadline that grew with the backlog. Nothing refused a bundle before all had verified and ordered it. |
| A fifth of the node's time went to bundles that it left alone | Each step of a height, and each status call, walked all that waited. |
| 48 keys and one application with calls of 10 ms stopped the bundles of all others | Debts were counted in passes, and the time ran out before anyone owed enough. |
| 24 keys starved any payer with 100 bundles waiting | The lightest payers always went first. |
| One proposer's junk in one application had everyone's bundles refused | There was one line, and the oldest were shed whatever they touched. |
| One bundle that waited for a hung application made a silent proposer cost 1,008 ms and not 445 | Any waiting bundle added 150 ms to W. |

All of it came from a second budget beside the round's, which [had grown a rule for each attack](turns.md).

## Who goes next

| Option | Why it lost, or won |
|---|---|
| Keep the debts, and defer at half time | It passes the test for slow calls, as one more rule. It does nothing about the junk. |
| One line, with a bundle's place halved for every four heights of waiting | It needs a sort of the backlog, and a constant to tune. |
| A window for each set of applications | The sender chooses the set, and diverse honest traffic would get a call for each leg. |
| Order sets by the sum of their applications' time | A chain in one application starves every set that contains it. |
| **Two lines for each application, charged by time** | Chosen. "Lightest first" protects a newcomer, and "oldest first" bounds everybody's wait. Neither has a constant. |

**Blame follows evidence.** The debts charged only the bundle at the front, so fresh keys paid one pass each. But after a lap every independent guess has stopped changing. So those that still
change are the chain, whatever keys sent them, and a whole window of it stands back at once. A chain in which only the front changes escapes this, and is held to its lines' share.

**The list of overruns stays in the manifest.** Without it each of 100 proposers would pay 50 ms, and 3 s of a core, to find the same costly leg. But each node's memory of it has gone:
the proposer copies the list forward, and a bundle's age says when it is due.

## The door

| Option | Why it lost, or won |
|---|---|
| Tokens, an equal share for each validator | Tried first, and it did stop the collapse. But clients are uneven, a follower has no share, and a forged bundle takes a token unless its signature is checked first. |
| A lot that follows from the ID | Every node would agree, but a sender can try salts until one wins. |
| One gate for each application | A flood on lending and the exchange would refuse bundles of the ledger and lending, which the lines serve at once. |
| Narrow whenever many are left | A chain of 200 a second would have the honest users of its applications refused, in heights that have time to spare. Hence the manifest's `full`. |
| **A share for each flow, by a local lot** | Chosen. |

In a model with 1.25, 3 and 10 times as many offered as settle, the chain stays 98 to 100% busy. Under one height's worth waits, or 2.3 if a bundle takes two more heights from the door to a cut.

## What a backlog costs

`go test ./internal/execute/schedule -run '^$' -bench Backlog`, for an empty height beside 100,000 waiting bundles. The two columns are from different machines, both busy.

| Step | Before | Now |
|---|---|---|
| Order | 3 ms | 0.005 ms |
| The proposer, up to its first pass | 47 ms | 0.3 ms |
| Settle | 10 ms | 0.13 ms, for a head with one byte a bundle |
| After, and again Advance | 17 ms | 0.003 ms |

## After a stall

4 validators of 2 cores took 12,000 tx/s, a fifth of them bundles, and half were paused for 15 s. These are the requests still unanswered 11 s after they woke, in alternate runs on a shared machine. About 5,000 is normal.

| | First pair | Second | Third | Fourth, on a machine with six times too much to do |
|---|---|---|---|---|
| Before | 72,952 | 6,326 | 4,361 | 177,931 |
| With the scheduler and scouting | 133,694 | 6,868 | 5,906 | 199,175 |

With the shorter pace of a surge a fifth pair gave 3,719 before and 18,914 now. So with that many bundles the drain was slower in every pair: the door refuses some, and their clients come back seconds later.
With Tidewater's 6% of bundles, at 15,000 tx/s, three pairs gave 7,540, 5,144 and 123,911 before, and 5,424, 116,570 and 132,339 now. Those follow the machine's load, and in the first two the door refused nothing.
Whether the drain at 30,000 tx/s is as fast as before is still open.

## Wrong guesses

**We took a wasted turn for a total loss.** The oldest line spent its one lap finding the chain, and closed before it ran the payer behind it. The other guesses in that window are right by then, so they now get one more lap.

**"Every application has a turn" stretched each height of a surge to its limit,** since the lines of busy applications were each owed one. An application now counts as served once any of its bundles has settled.

**A retry period of 2ⁿ + 1 heights can miss each span of 2ⁿ,** and did so for a bundle at index 1 until it expired. It is 2ⁿ − 1.

**The door took a flow's best recent height for its speed.** Lines serve a flow unevenly, so under a crowd of unequal payers 2.7 heights' worth stood waiting for good. A narrow gate now goes by the mean.

**We thought that a chain stands back whatever its length.** A height finds only a few windows of it before its lines close. So 8,000 links from fresh keys, with 20 more at each height,
kept all of 1,200 newer bundles in its applications from running for 60 heights, whose passes took 32 ms. The first turn now takes the newest cut first, and all but those that came with the 8,000 settle.

**We took a false overrun for harmless,** since its retry is due at once. But a height has one turn of retries, and honest proposers carry the list on in its order. One proposer named 32 ordinary
bundles behind 32 costly ones, and they waited for 190 heights. A bundle whose retry is held up by other applications now leaves the list, and they wait for one.

**We took a false `full` for harmless too.** With 300 bundles of its own that it does not run, a proposer narrows a gate. Two defences were tried in the model:

| | Refused, if one proposer in four lies | One in three | With 2,000 bundles | p99 of a sudden threefold surge |
|---|---|---|---|---|
| None | 36% | 56% | 79% | 6 heights |
| An open gate waits for two full heights in a row | 5% | 16% | 45% | 9 |
| A gate that has just narrowed opens at once if its flow drains | 26% | 49% | 76% | 7, with the newest cut first |
| **Both, which is what we kept** | 5% | 14% | 41% | 8, of shorter heights |

A few thousand bundles more are a true surge, which no rule can tell from a false one. A refusal costs a client up to 250 ms at first.

**One test had to go.** It asked that one height settle 3,500 slow bundles in up to 1.4 s, which is what the collapse was made of. Its successor asks for as many, no later, from three heights of 400 ms at most.

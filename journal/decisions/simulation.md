# The simulation

## The problem

The bugs that would cost money need a coincidence: a power loss between two syncs, a late application and a false
report, a restart and a replay. A trial of real processes meets few of those, and cannot meet one
again. We want 100,000 runs, each of which a seed repeats exactly, in about ten minutes on 16 cores.

The decisions of `order`, `bundle`, `report` and `lane` are pure, and have their own tests. What is left to go wrong
lies between them, in shells made of goroutines, locks and timers. So the shells are what must run.

## Options

| Option | For | Against |
|---|---|---|
| An event loop around the pure packages | Exact and fast | It would be a second executor, and the first would go untested. |
| Rewrite the shells as state machines | Exact; the raft and TigerBeetle way | The executor's waits read well as blocking code, and would not as callbacks. |
| `testing/synctest`, with a distinct delay for every event | No tricks | The runtime still draws among ready `select` cases and simultaneous timers. Its clock also stands still while a goroutine waits for a mutex, and the batch log holds one across a sync. |
| **`synctest` on a runtime that takes a seed** | The product runs as it is, and the seed also varies the order of goroutines | It depends on some lines of Go's own sources. |

Only the last was built. `go test -overlay` replaces files for one build and changes none on disk, so the tests build
themselves again with 20 one-line edits to the standard library and two small files. Each edit must match exactly once,
so a new Go fails with the name of the edit rather than running unseeded. A process has one processor, no preemption,
and no garbage collection within a seed. The same mechanism shrinks a dozen constants of the product (caches, the distance
between checkpoints, the least history), so that 20 heights reach replay, pruning, snapshots and rehearsals. The product has no hook.

For a while a seed did not always give one history. At 322ba83 seed 160 had a second in 8 runs of 100, but only after seeds 145 to 159 in one process. We suspected the scavenger's waking, the order in which
a `select` locks its channels, and maps keyed by addresses. A trace of every goroutine switch showed the cause. The runtime's sweeper and scavenger wake by real time, and so one or two of them sat in a run queue.
That changes no order, until a burst of over 256 goroutines spills into the global queue and comes back in batches of 128. The queue now holds 16,384. `TestOneSeedGivesOneHistory` also adds a goroutine
that wakes every 100 µs, so that it no longer finds such a cause only by luck.

One of those suspects was guilty later. At 95a8702c seed 352 had a second history in about one run of a hundred. We first looked for a real clock or a system call in the product, and found neither at fault.
A `select` goes through its channels in the order of their addresses, and starts their timers as it goes. Each start draws from the seed, so two timers swapped their draws whenever the allocator put the newer
channel lower, as it sometimes did in the catch-up courier's `await`. That reshapes the heap of timers, and with it which stopped timers are swept out and must draw again. In the trace the two runs agreed
for 85,265 switches, until a ticker took one draw more. Reversing the order in one `select` by hand gave exactly the second history.
Channels are now ordered by birth, and 300 runs of that seed gave one history. The 12 seeds that we compared kept their usual histories.

## What runs

A whole node is the real engine, signer, lanes, batch log, history on Pebble, catch-up and executor, with real signatures
and certificates, on disks in memory that lose or tear what is not synced. There are 3 to 8 validators, and sometimes a
follower. Adversaries vote for all that is wrong.

An adversary runs the real executor behind crooked seams: its application lies about a purse while keeping true state,
or its lanes skip the signature check. So its proposal is right in all but the lie. Had it only edited manifests, the
comparison of roots would have refused every one, and hidden the absence of any other check.

The oracle runs each proposal serially, with no code of `order` or `bundle`. It judges every vote, not just every
decision: one wrong vote is a failure even where the others outvote it, and at each vote it cuts the power on a copy of
the voter's disk and looks for the data. That is why most planted bugs fall to the first seed.

## Consensus

At first consensus was a script, safe by construction. So the simulation could not see that one validator could halt the
chain for good, or that a wiped one could sign twice. An audit found those by reading.

The real engine doubles the cost of a whole seed, and such a seed holds few failed rounds. So three seeds in four (at first seven in eight) are
*bare*: engines and signers, with a chain that only invents manifests. A bare seed has three short storms, each followed
by a calm, because a dead end shows only in a calm and a long storm mends what it has broken.

Adversaries hold under a third of the power and see every signature. For each recipient they draw what to propose (rival
blocks, old ones with or without a polka, a pass), how to vote (nil, the vote that completes a quorum, anything, twice)
and how to answer (not at all, emptily, with old certificates, with replayed votes). Until the calm they also lose or hold
honest messages, by any mix of sender, receiver, round and kind, release them in bursts, and strike a validator just after
it signs. The faults are crashes, power losses, clean restarts, failed syncs, a lost or old engine's directory, lost
records, an old copy of a whole disk, and the operator's recovery.

| Check | How |
|---|---|
| Agreement | At one height, no two blocks have honest precommits that the adversaries' could make a quorum. |
| No double signature | Of every honest key, lost records included. Only a validator restored from an old disk is excused, and it counts toward the third. |
| Progress | Once honest and whole validators with a quorum are voting, fewer than 12 of their turns to propose fail at a height. If the adversaries keep going, fewer than 24. |
| Validity | No honest validator votes for a manifest that it must refuse, even if too few follow it. |
| Current | A node never signs below the height that was decided before it started, nor takes for current one more than one below that. |

The bounds on turns are limits that we chose, not theorems. In seeds 1 to 46,000 the most that failed were 4 and 6.

**Independent draws were not enough.** With every behaviour drawn anew for each phase, 4,375 bare seeds did not find the
halt by an early polka, which takes six coincidences in a row. Counting how many seeds reached each one showed that faults
mostly stacked up into a stall, and that few validators were ever locked alone. So a seed now has an *aim*, which biases
its draws: none, to keep a height open while locks differ, or to run the chain on without some validators. No aim names a
round, a block or an order of messages. The same halt then fell to 10 seeds of 5,250.

| Planted bug | Caught as | Bare seeds for four catches |
|---|---|---|
| Votes counted before their round, so that a polka releases no lock | no progress | 810 |
| A lock saved without its block | no progress | 143 |
| A wiped validator that counts itself in its greeting | a double signature | 2,247 |
| A signature saved without the certificate below it | no progress | 1,245 |
| A wiped validator that vouches for others | a stale node that passes for current | 2,545 |
| The furthest votes not passed on | no progress | 2,041 |
| A later vote that does not stand in for an earlier one | no progress | 22 |
| A signature that leaves before its record is synced | a double signature | 431 |
| A lock that a restart forgets | two possible certificates | 6,331; now scripted in `TestLocksOutlastARestart` |

The auditor has its own copy of the drawing of proposers, so that a mistake there is not its own too.

The search has limits. Four more bugs were planted and not found in 2,100 to 2,800 seeds each: a recovery that takes no lock,
an abstention that is one height short, a decided block held back with its polka, and a polka whose votes the pacer
does not see. The first outlasted 19,250 seeds. The first two now fall to [lemmas](#reaching-further), and [the model](../../spec) found the last two in the engine.

It found one flaw in the engine. A liar that showed a recovering validator a vote of round 1,000 sent its key there for
good, and the others had to walk to it a round at a time. A recovery now believes a lead of 64 rounds at most. Within that
the walk is still slow, so after 30 s the simulated operator recovers further validators, until a third of the power is in
the far round and the rest skip to it.

**Tens of thousands of seeds were not enough.** After 46,000 had passed, a run of 200,000 with a stricter auditor failed 6. Each time a validator that had just restarted cast a vote
that was waiting from before its greeting ended, at a height whose certificate it had just been shown. It now signs nothing at that height, and at `3795988` seeds 1 to 200,000 pass.

Seeds 1 to 16,000 cost 95 ms of CPU each, at a load of 25 to 45 on 32 cores, which makes 5.3 hours for 200,000.
Checking signatures took 28% of a bare seed, so engines skip that for those that the simulation's own keys have made.

## Results for whole nodes

These are from when consensus was a script. With the engine every planted bug below is still caught: four times within
40 whole seeds, but for an early build kept on another megablock, which took 271.

Seeds 1 to 2,740 were run while building it, on a busy machine, and found no bug in the product. Seeds 1 to 1,500 held
29,541 heights, 99,586 honest votes, 13,353 failed rounds and 1,021 restores from a snapshot. Their slowest recovery
after the storm took between 10 and 30 s of fake time, and all but 55 took under 2 s.

A seed costs 113 ms of CPU (40 seeds, one process, load 33 on 32 cores). It cost 48 ms before a quarter of the seeds
were made long enough for snapshots, which until then restored a node in 2 seeds of 300. The profile was flat:
signatures took about a fifth, collection and the growth of stacks a tenth each.

| Planted bug | Caught as | Seeds tried |
|---|---|---|
| A quorum of reports counted by heads | promise 4 | 1 |
| A restart withdraws no report | no progress | 14 |
| A vote before the batches, or the transcript, are synced | promise 1 | 1, 1 |
| A batch's signatures unchecked, or taken as proven by the ID | an unsigned transaction | 1, 4 |
| The replay window unchecked | promise 3 | 1 |
| The replay window forgotten at a restart | a node that cannot follow | 13 |
| An aborted bundle not undone | promise 3 | 1 |
| The transcript unchecked | promise 2 | 6 |
| A sub-block's roots unchecked | promise 3 | 1 |
| An application committed before its results are synced | promise 1 | 1 |
| A wrong application commits | promise 3 | 1 |
| A read ignores the height seen | promise 5 | 1 |

Those counts are of one run, in which eight processes raced. In another the largest was 35.

Early builds brought three more, caught after 2, 15 and 1 seeds: one that forgets what the megablock below ordered, one kept on another megablock,
and one run in an application that cannot undo it. The last needed a check of its own. The oracle had judged such an application only by
manifests, and early work is in none.

## Reaching further

200,000 seeds had passed when a second attack found a halt, a fork, lost receipts and a validator that could be kept from coming back. Of 24 bugs that were
then planted, the simulation caught 8 of the 20 in code that it runs. There were three causes. Its adversaries only damaged what honest code had made, so they never
chose a size or a time. Its calms were all fast. And it checked conclusions, which break only when several steps of an argument fail in a row.

**Sizes.** A cut of 32 MB would cost a seed many seconds. We could have counted false weights, but the product measures real bytes everywhere. So the build divides by 512
every constant of the formats, the lanes and history that is written like `32 << 20`, and a new one is scaled without anybody's doing. The largest cut is then 400 transactions.
The lanes' cache stays at the 4 kB that it had here before, which is a sixteenth of its proportion.

| What is new | It draws |
|---|---|
| Hoards | Chains of any size, numbering and content. Just a quorum gets all of one, and the rest a pattern of it. |
| Authors | A cut, each application's segments, and any waiting bundles in any order. They may change one field of the transcript or the manifest, and compute the roots that would follow. |
| Pests | Requests that they have overheard, and their neighbours. They keep to whichever brings the longest reply, while an honest node needs that server. |
| Snubs and echoes | Whom to leave out of which topic, and overheard messages with one byte nudged. They know no format, so they reached polls and the roll call as those were added. |
| Abstention | Which of its own votes an adversary keeps to itself, through the calm. |
| Times | A block's or a vote's, at or next to the present or an edge of a way of counting time. |
| Links | Thin ones, of 1 to 16 MB a second before scaling, and in a calm slow ones, of up to a second. A link has the mesh's bounds on its queue and its calls. Worlds that prune [have them too](../bugs/history/snapshot-after-snapshot.md). |
| Applications | Down, hung, frozen or sluggish, on one node or on all, and into the calm. History may be bounded by bytes. |

The lemmas are checked as each step is taken. A restored record bars all that the key *could* have signed, which needs no second accident to show. Only a recovery's opening has an opening's form.
No receipt within the retention is pruned, and what a backfill regains would survive a power loss. An honest peer gets half of an equal share of a server's rate, whatever the others ask.
And every honest validator votes again within 30 s of the calm, however its applications fare. Slow links, thin links and a low serving rate add their time to such bounds.

### What was tuned to what

No code names a round, an order of messages, or a size that a bug needs. But a whole seed has a *theme*, as a bare one has an aim, and **each theme was made, and then adjusted, while watching
one known bug.** The figures are for seeds from 5,000,001, which no tuning had seen. `plain`, which is 7 whole seeds in 16, has no such bias.

| Planted bug | Caught as | Among | Catches | What was tuned to it |
|---|---|---|---|---|
| A valid block's fetch begins afresh in every round | a halt | `starve`; `plain` | 4 of 300; 1 of 503 | The most: thin links for one honest node, four equal validators, a hoard made at the adversary's turn for a quorum with good links, mostly the largest size, precommits withheld, few other vices |
| One queue for all that peers ask of history | a peer's share | `crowd`; `plain` | 9 of 150; 1 of 700 | Absences, hoards, and a half to an eighth of the serving rate |
| Pruned heights counted against the kept ones | the retention | `filling` | 13 of 50 | A retention of some 30 heights, longer storms, and applications in trouble everywhere |
| A nil vote with the time of a refused block | the form of an opening | bare | 16 of 3,000 | 2⁶⁴ ns is one of eight edges, and a millisecond one of four offsets. We knew that. |
| A node that waits for its slowest application | it does not vote again | `ailing` | 6 of 300 | Every fault strikes one node. 300 seeds of `crowd` did not find it. |
| A bundle in an application that is behind; a transcript that blames an accepted leg | promise 2 | `forge` | 4 of 100; 6 of 300 | The author may ignore the queues, and prefers to alter a rejected entry |
| A recovery that bars one round too few; an abstention one height short; a recovery with no lock | lemmas | bare | 8, 19 and 6 of 3,000 | Nothing |
| Waits that do not grow | no progress | bare | 8 of 3,000 | Slow links in one calm of eight |
| A returning validator that votes a height early | a lemma | whole | 3 of 100 | Nothing |

Only the first is caught by its harm. The next three are caught by a broken step, and no seed has shown the fork or the validator that never comes back.
Pruning past a durable height, certificates released too soon and a backfill that does not sync each fall to more than one seed in five of their kind, and vouching during an abstention to one in 150.
A backfill that misses a pruning outlasted 400 whole seeds, and has a unit test. So has a copied record, which a disk in memory cannot show.

### What it found

| Found in the product | Now |
|---|---|
| Every application was down, so nothing synced history, and then all power failed. Each node took a snapshot over heights that only its own engine still held. **No application could ever come back.** | A node [replays those](replay-or-snapshot.md). |
| A lane sent its waiting batches again every two seconds. On a thin link those copies kept out the polls that would have cleared them, and **no transaction was ordered again.** | It sends their digests, and then only what a peer lacks. |
| A node that took a snapshot during an outage counted no bytes for the heights whose work waited, and pruned all that it could. | They have their bytes. |
| Links that turned slow cost eight heights of twenty rounds each. | [Two of eight](budget.md). |
| On a halted chain, pruning did not hear that an application had come back lower. | It hears at once. |

One limit stays. The last copy of a certificate is [not taken from over a third at once](#two-later-halts).
Another is gone: links were eased wherever a node could have a single honest peer, which [hid a bug](../bugs/history/one-peer-on-a-slow-link.md).

A whole seed costs 270 to 460 ms of CPU, the higher figure at a load of 50 on 32 cores. Before, it cost 150 ms on idle cores. A bare one costs 60 to 70 ms.

### Three in 200,000

At `4fdb7a2` three bare seeds of the first 200,000 failed. Each needed an operator's recovery, and each was a fault of the product. [The signer's journal](signer.md#when-a-third-has-lost-its-records) has the cures.

| Seed | Failure | Cause |
|---|---|---|
| 28219 | A double signature | A recovery ignored another key's opening, which had helped to lead this key on. |
| 137997 | A double signature | A key that was recovered twice precommitted in the round of its forgotten opening. |
| 154341 | No quorum after the recoveries | An abstention was saved, and the certificate that it rested on was not. |

The lemma on what a restored record bars should have caught the first long before. But it left openings out of a quorum, just as the product did. It now counts them.
With those cures, 1 of 24,000 bare seeds failed: at `54137fb`, seed 12793 had a recovery that the chain kept running ahead of. That too was the product's fault.

### Five in 50,000

In the same run five whole seeds failed: heights went on for minutes, and no new transaction applied. Each had a thin link between two honest validators that every quorum needed, and transactions
that lived for six heights. That link's queue was from 1 to 35 s long and never drained, so every batch arrived expired. The clients offered about half of what it could carry, and the lanes made up the rest.

| What kept the link full | Plainest in | Now |
|---|---|---|
| Each round asked for the batches, gave up, and threw the reply away when it came. | 97080, 117200 | A request outlasts its fetch, and a late reply is kept. A peer is not asked twice for the same, nor while it is overdue. |
| A lane was sent again whole. That held up its reminders until the peer had forgotten it again. | 152044 | A reminder has one window sent again at most. |
| Prefetches of faulty lanes took all that was left of the link. | 167684, 183576 | They spare an overdue peer. After a reply that took a second or more they rest from it four times as long, up to 10 s. |
| Expired batches were polled, fetched and sent again ahead of live ones. | 183576 | Those at the front of a lane are not polled, and their owner lets go of them. |

A cure changes a seed's history, so a seed that passes with it shows nothing. We replayed each at `4fdb7a2`, and switched the cures on at 30, 40, 50 or 60 s, in the midst of the congestion.

| Cures | Replays that recover, of 20 |
|---|---|
| The first two rows, and sparing an overdue peer | 17 |
| Also, expired batches give way to a live one of their own lane | 18 |
| Or to a live one of any lane | 18 |
| Also, prefetches rest | 20 |

Letting go of expired batches even when none is live gave 20 without the rest, probably by luck. It failed the sieges, whose load is expired transactions, and was not kept. The rest was not tried without the rule on expiry.

At first a late reply was also verified and logged. That is done ahead of every lane, so a proposer that held back its replies could have hundreds of thousands of signatures checked
during the rounds of others. It now only goes to the cache. An attack on that found two more: a poll took a batch in the cache for held, though it was neither verified nor logged, and a batch of 200 bytes there kept its whole reply of 8 MB in memory. The twenty replays are from before that change, and were not repeated.

The cures were made while watching these five. The rest has a price that is not measured: polls that make an honest peer slow to serve prefetches now put off all prefetches from it for up to 10 s.
A round's fetch never rests. And a lane still takes no account of its links, so clients that offer more than one carries can fill it.

### Two more at `e291f94`

In 52324 a backfill found some of a height's data in the live log, not yet synced, and then synced only the log of late arrivals. It now syncs both; the history is the same up to that sync.
In 102836 the check was wrong. A peer asked for one batch of a cut of about 300, and was rightly charged for the whole list of digests, while the check counted only the reply.
Where that list is longer than the reply, the check now counts it, and demands a whole share for it in place of a half.

### Two later halts

At `e291f94`, seed 163700 was a fault of the product: a voter's wait for the proposal stayed shorter than the proposers' wait for locks. Late rounds now have [one allowance for all](budget.md#validators-whose-measures-differ).
Seed 124236 went beyond promise 1. Both honest validators lost their engine's directory within a second, before either history had synced height 6, so only the adversary still had that certificate.
The chain then halts for as long as nobody supplies it, and that limit stays.

No protocol could go on safely there. What is lost is not a lock but a decided manifest, whose receipts may be out. The height above holds only its hash, and deciding it again would be a fork.
Another copy beside the signer's record would only move the limit to that disk. And it takes more than a third: a quorum has precommitted at the height above, and each honest member had synced this certificate first.

That argument had a gap. It counts a validator as whole again once it votes, but what it had replayed was synced only when an application next committed. With the applications down, disks that were lost
one at a time, and then a power loss, could take the last copy. The narrowed fault hid this, since it spared any last copy. A validator now syncs what it has replayed before it gets the newest height, and a lemma checks that.
The fault is withheld only if it takes the last honest copy while over a third of the power has yet to accept a megablock after such a loss. A run counts how often. The node [tells its operator](../../docs/run/operations.md#a-third-has-lost-its-data).

## Wrong guesses

- We expected the scheduler, `select`, timers and the maps' seeds to be all the randomness there is. Then 8 seeds of 300
  gave two histories, and only when other seeds had run before them. A context cancels its children in the order of a
  map keyed by their addresses. They are now cancelled in the order of their birth, and 300 of 300 repeated.
- In fake time "exactly at the deadline" is common. One loop ran until `Before` was false and its caller until `After`
  was true, and together they spun. Only a planted bug ever got there. A seed now has two real minutes.
- The final audit asked for every receipt at once, and seeds 814 and 1,064 failed on nodes that had imported a snapshot
  a fifth of a second earlier. They answered *pending* while fetching what they had jumped over, which is right. Such a
  node was first given until the recovery's deadline. That proved nothing: the height was pruned within 2 s, and 1,100 seeds
  passed with the fetching turned off. Now only a receipt that was jumped over may wait, and among honest peers for a second.
  Without the fetching 3 seeds of 4,000 fail, too few for a planted bug, and with it 5,000 pass.
- Taking out the pursuit of a valid block did not bring the halt back: 0 catches in 900 seeds, and we tuned the adversary for a quarter of an hour. Fetched batches are now also logged as they come, which
  is a second cure. The planted bug takes out both.
- Thin links at first counted reports and notices, which do not shrink with the scale and so filled them. That looked like the halt, with or without the bug.
- A retention of one second with a round trip of two lets no snapshot arrive. Those two are no longer drawn together.
- A forged signature differed from the true one by a bit, and one echo in some thousands nudged it back. The oracle took that for a forgery which had been ordered.

Two late seeds each kept a validator from voting again, and both were faults of catch-up. The first cure of each had a hole, which an attack found.

| Seed | The fault | The first cure, and its hole | Now |
|---|---|---|---|
| 90920 | The peers had pruned the next height. The node refused a snapshot for as long as a singles-only application was down and could not say that it imports one. | Silence meant yes, from 10 s after the pruning. So one missed answer overrode an application that had just said no. | An application is taken at its last word. Only one that has never answered is presumed able after 10 s. |
| 50640 | One validator had a quorum alone, and the others asked only that signer. Its 16 calls over a link of a second brought heights no faster than it decided them. | A request that would wait tried one other peer. A peer that said "not yet" at once always looked idle, was that one, and sent 63 of 64 requests back. | That rule is gone. A missed height is one call, where it was up to three in two trips. |

The first has a price: an application which truly cannot import is left behind if it starts over 10 s after its node.

For 50640 we first mended the hole, so that a request tried every peer with a call free. That passed the attack's test and **failed the seed**: the other peers were as far behind, each
request lost 1.4 s with them, and the signer's calls stood idle meanwhile. So the first cure had passed by chance. One call for each height then passed only because it changed the seed's storm.
With it switched on after the storm, the seed failed for as long as requests went to the laggards, and without that all three vote again 24 s into the calm.

At `398472e`, seeds 1 to 200,000 pass except 163700, whose stall has been [mended since](budget.md#validators-whose-measures-differ).

## Left out

The mesh, the API, the client, a remote signer and the kit's store are not simulated, nor are honest validators' wrong clocks.
A disk in memory does not show that a file is a copy. Among whole nodes only one validator loses its record, and
progress has its bounds mostly in time. Promise 5 is checked at the executor, not through the client. Goroutines switch
only where they block, so data races are the race detector's to find. A seed reaches the bounds on a cut, but none on a queue of
segments or bundles, so the oracle has no refusals. Nothing measures memory or computing time. No node is an archive, and a snapshot is one chunk. History's syncs never fail. Evidence of a wrong result is in real files, which no
power loss touches.

A seed names one history only for one commit and one Go. The go command refuses to overlay files in its module cache,
so the toolchain must be an installed one, not one that it downloaded.

### One in 200,000, where the check was wrong

At `753a0a0`, seed 121565 failed: no honest validator signed at height 8 for 45 s. For the auditor, height 7 was decided, by two honest precommits and one that an adversary kept to itself.
No honest validator could learn that, so they had to decide it again. They were in round 50, where a silent proposer costs 20 s, and they did decide the same block in round 54.

The check gave such a height a fixed time, and counted none of its signatures or turns. It now holds a hidden decision to the same bounds as any open height. A decision that honest validators
can put together from what they remember keeps the fixed time. About one calm in thirty begins with a hidden decision.

### And one where the product was

At `6fe96c9`, seed 162564 left a follower 240 heights behind. One validator was a quorum alone, so it alone signed, and three nodes asked only it. Its serving rate gave each 6 heights a second of the chain's 10,
while a validator that had them all stood idle. A slow attempt goes to a second peer too, but "slow" is measured against what is usual, and this had become usual.

A peer that signs nothing now gets a try once the signers have no call free. An earlier rule gave it only a request's first try, and we had dropped that as needless.
It would have mended this seed, but a peer that declines at once looks idle, and took all those tries. `TestOthersAreAskedWhenTheSignersHaveNoCallFree` has such a peer.
For one commit a peer that had served also ranked with the signers. No test needed that, so it is gone.

At `7e0e34d`, a sweep of 200,000 seeds, 50,000 of them with whole nodes, had no failure.

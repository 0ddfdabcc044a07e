# Why every height ends

## The problem

Every workload passed, and one faulty validator of four could still stop the chain for good. A reader who set out to break the engine found two ways.
Both reproduce at 07741de on the first attempt, and no restart cures either.

1. CometBFT releases a lock only at the moment when a vote completes a later polka, and not if that polka's round is still to come. A validator that is
   shown it early, and then skipped over that round, prevotes its old block for ever. `TestAPolkaOfASkippedRoundReleasesTheLock`.
2. Replaying CometBFT's log does not always lead to the state that wrote it. An equivocator's second vote counts only under a claim, and claims are not
   logged. The validator came back locked, by its signer, on a block that nobody could propose. A lost log did the same. `TestALockSurvivesARestartWithItsPolka`.

They have one cause. Tendermint's proof of termination assumes that whatever an honest validator has acted on reaches them all, and is never forgotten.
We had replaced the gossip and the storage, and had not asked what the proof needed of them.

## Options

| For | Option | Verdict |
|---|---|---|
| 1 | On entering a round, look for a later polka and clear CometBFT's lock. Five lines. | It works, but writes to the very fields that agreement rests on. |
| 1 | **Deliver no vote before its round is reached.** | Chosen. CometBFT's own rule then always fires, and we never touch its lock. The engine must skip rounds itself. |
| 1 | CometBFT 1.0, which has the paper's rule. | Its state machine is an internal package. |
| 2 | Log the claims too. | It mends one history. A lost log still halts. |
| 2 | Keep the log, and save the locked block beside it. | Two accounts of one state, and a third sync for each precommit. |
| 2 | **No log. Save the evidence for each signature beside the signer's record.** | Chosen. It is the least that any restart must have, so a lost directory is no special case. |

Only the chosen ones were built. `BenchmarkCriticalPath`, old and new in turn, three runs each on a machine with a load of 40, gave the same sum from
proposal to certificate: 8.7 to 8.9 ms before, and 8.6 to 9.4 after. From the precommits to the next proposal takes up to 2.6 ms longer, since the
certificate is saved before the proposal is signed.

## The argument

Suppose that more than two thirds of the power are honest, whole and connected, with delays under Δ. An ask gets twice the time that the last one to that peer took, so in the end one is answered.

**They reach one height.** A key that has signed at a height has the certificate below it in its justification, and repair hands that on.

**They reach one round, and keep moving.** A restart forgets all but a validator's own last votes, so a later vote must count for an earlier one (`progress`).
Each honest validator's last vote is in its record, and repair relays everyone's furthest. Whoever is in the latest round saw a quorum finish the one before, so a
blocking third is at most one round behind. The rest skip to them. There every honest validator has voted or will on a timeout, which is a quorum for each step.

**Locks cannot differ for ever.** A locked validator has its block and polka, or later ones, on its disk. The latest of these valid blocks spreads by repair, and every
proposer proposes its own with the polka attached. That polka releases each earlier lock on another block. It also stands in for a result that a validator's own copy is late with.

**Nor can the faulty keep making new ones.** They could complete a polka for one straggler just after the next proposer had chosen, in every round. So once a third has
precommitted nil, everyone precommits at once. The next proposer waits for the precommits of those present, and fetches the block of any that has locked.

**Everyone comes to accept the valid block.** Its proposer chose its size and shape, and the waits grow too slowly, so no wait can be trusted to be long enough for its data. A voter
therefore seeks that data until the height is decided, whatever becomes of the round (`pursuit`), and what it has found stays pinned in memory. Over a third of the power are honest
and have the data on disk. Each of their replies brings 2 MB of what is missing, or all of it, and a request may take as long as the whole search has lasted. So the search ends on any link.

**Only a few blocks are ever valid, and a voter fetches them all.** From the fifth round, a validator that knows a valid block prevotes for no block that comes without a polka. Once all know one, no further block gets its first polka, and
honest proposers, who offer nothing else, lose no vote by it. The faulty can still choose which of those few is the latest. So a search is never dropped for another. It ends with the data in the log, and then the next begins.

So the first round with an honest proposer decides, once its waits are long enough for the work and a few Δ. The waits grow with the round, [most of them without bound](../../docs/design/rounds.md), also those that
are cut short on a guess about who is present, and the wait for an answer to the [roll call](proposers.md). Only the first four turns can be skipped, or passed by a proposer that has just returned. Validators measure differently, so late rounds also have [one allowance for the proposer](budget.md#validators-whose-measures-differ). An honest proposer comes within twice as many rounds as there are faulty validators. What is not bounded is a block whose data every honest holder has lost: that takes more than a third of the disks at one height.

## A valid block that is slow to fetch

The argument first lacked its last step, and one validator halted the chain for good with a valid cut of 21 MB that a third of the others had to fetch. Real processes were at the same height after 25 minutes.
Three things met. A fetch ended with its round's wait for data. What it had found survived only in a cache that a cut can outweigh, and that evicted the tip, where every walk begins.
And a request told the server to stop at the last batch that the asker held, so a lane's owner could make it take 341 round trips.

| Option | The attack | A cut of 31 MB over a link of 2 MB/s, which needs 16 s |
|---|---|---|
| Requests no longer say where to stop | Decided in 2 s | Still open after a minute; at 100 kB/s after an hour |
| A larger cache | Not built. Any other traffic can still flush it, and a reply that outlasts the wait is still lost. | |
| Log each batch as it is fetched | Not built. It would outlast a restart, but a transcript is one reply of up to 8 MB, and each round would read the cut again. | |
| **The first, and a search that belongs to the height** | Decided in 2 s | Decided in 30 s; at 100 kB/s in 16 minutes, where the link needs 5 |

Times are fake. A search is begun for the *latest* polka only.
Since [polls](polls.md), a fetched batch is also verified and logged as it comes, so the third option holds too.
Pinning also keeps each batch's verdict. Before, a cut that outweighed the cache evicted its own batches, and their signatures were checked again in every round.

## A new valid block at every turn

At first a voter dropped its search when a later polka made another block valid. We knew by reasoning that this could be kept up, and excused it because such a link cannot carry Tidewater's traffic.
Staged, it is a halt by one validator of four: against a voter that needs 200 s for a block, the height was open after an hour, 205 rounds and 52 valid blocks. The traitor completes each polka just after the others have
precommitted nil, so nobody is locked, and they prevote for its next block too.

| Option | Verdict |
|---|---|
| Keep what was fetched for earlier blocks | Not enough alone. The latest block is always one that the voter lacks. |
| Let the waits grow without bound | It ends on any link, but after a time that goes with the square of the fetch's, and every long outage would leave long rounds behind. |
| Bound a new cut by its round | It needs a second bound on transcripts, and two large blocks of early rounds can still be valid by turns. |
| Treat the valid block as a lock, and refuse any earlier polka | A halt. Each failed round leaves a polka that only the traitor can complete, and it shows that to one voter just after the next proposer has chosen. |
| **Refuse new blocks beside a valid one, and finish each search** | Chosen, and the only one built. That height takes 9 minutes, with one valid block. A voter still holds one megablock. |

## What the first version got wrong

The [model](../../spec) and a second attack, both by people who had not written the code, found these within the hour. Each has a test.

| Flaw | Cure |
|---|---|
| A state machine that has seen a decision ignores timeouts, and waits for the block. We held that back because its polka was of a later round. A halt. | Only the polka waits. |
| A polka from a peer reached the vote set and not the pacer. Repair then took its votes for held. A halt. | They are noted like any votes. |
| Proposers now always offer the valid block, so one hung application copy that refused it stopped every application. | `Round.Polka`. |
| The late lock came at the same instant as the nil precommits, and the wait for precommits was skipped as pointless. With an 80 ms round trip each of a traitor's turns took 8 to 10 rounds and up to 21.5 s, and a height 3.8 s on average. | The next proposer keeps that wait. Such a turn now takes 2 rounds and at most 0.36 s, and a height 0.18 s. With the later [budget](budget.md) the turn takes up to 0.69 s. |
| A block of 500,000 empty transactions took 133 to 242 MB to refuse. | Its fields are counted first. |
| Two validators that sat on a follower's questions kept it up to 29 heights behind. | A question stops counting after two block intervals. |

## Wrong guesses

- That losing the log "costs time and nothing else", as a comment said. And, earlier, that the log could not go. It can, if the lock's polka stays.
- That slow rounds would come soon enough to outlast a late lock. They do, after a traitor has had twenty seconds of every turn.
- That timeouts could be sent to the state machine whenever due. It picks between its queues at random. Once the pacer counted votes as they arrived, a timeout could
  overtake the precommits that were waiting behind a slow verification. They now share one queue.

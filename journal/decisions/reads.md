# What answers may cost, and who may ask

Members have since got [places and a rate of their own](../bugs/api/strangers-crowd-out-members.md), which strangers do not dilute. The rest stands.

## The problem

[The API's bounds](api-bounds.md) paid for reading a request, and limited how many were answered at once. Nothing limited for how long. Eight turns that never end are every core of a validator.

One validator with its twelve applications ran on four cores of a busy machine, with 360 heights of about 7,000 transfers in its history. One host kept 32 calls of each kind under way.
Others sent 50 payments and 50 polls a second. Each figure is from one run of 6.5 s, so a p99 is of some 300 samples. Cores include the applications'.

| The flood | Cores before | After | Heights a second before | After | Payments' p99 before | After | Polls' median before | After |
|---|---|---|---|---|---|---|---|---|
| None | 0.2 | 0.3 | 8.0 | 8.0 | 127 ms | 128 | 1 ms | 1 |
| Megablocks with their transactions | 3.0 | 1.2 | 7.8 | 8.0 | 263 | 140 | 24 | 1 |
| The same as JSON | 3.0 | 1.3 | 6.9 | 7.8 | 468 | 222 | 44 | 1 |
| Proofs of 256 old receipts | 2.8 | 1.4 | 7.8 | 8.0 | 311 | 145 | 30 | 1 |
| Dry runs of 16 legs | 2.5 | 1.5 | 8.0 | 8.0 | 136 | 128 | 1 | 0 |
| Proven queries, over 6,000 a second | 2.2 | 2.4 | 8.0 | 8.0 | 138 | 132 | 1 | 0 |
| Statuses, 9,900 a second | 1.7 | 1.5 | 8.0 | 8.0 | 141 | 139 | 1 | 1 |
| JSON, proofs and dry runs together | 3.1 | 1.3 | **3.1** | 8.0 | **1,530** | 144 | **217** | 1 |

Small calls were already bounded by the door, and are as they were. Submissions also shared the turns of reads, for the lookup of their fates, and a `Submit` hashed an old sub-block outside any turn.

## One rate

Answers now come out of one `fair.Rate`, of a quarter of the cores, in which a party is a host's use of one kind of work.

- **A rate for each kind** was written first. With an eighth of the cores each, a flood of all five would have most of the machine, and yet an honest audit only half a core. `trial` asks for 512 old receipts at once,
  at 1.5 ms each in the history above, and gives up after 3 s. Nor does it protect more: hosts that would crowd out polls can send polls.
- **The clock's time** for a turn would charge for waiting on a disk, on a busy core or on a hung application. An honest reader would pay most when the node is slowest.
- **A price list** cannot see whether a lookup hits the cache, which is a factor of hundreds, or that a reply will be JSON.
- **The thread's processor time** was built, for all that the node does itself. An application's cannot be seen, so queries and legs have prices. We guessed 100 µs for a leg. It is 300 in a flood, and over 500 when the applications must be woken for each.

A cost that is known only afterwards can be overdrawn. So the debt is paid between the host's turn and the node's. Before both, a thousand waiting calls would be let go together. After both, a debtor would hold the node's turns while it waits.

Honest readers: `steady.json` on four validators and six cores, at 15,000 a second for 40 s, passed once before and once after. Its final audit took 2.9 and 3.9 s. The reads' p99 was 53 and 35 ms in its two phases before, and 29 and 52 after.
One follower of megablocks can have 770,000 transactions a second.

Higher rates were tried on a machine too busy to compare times, so the calls that found their host in debt were counted. On four validators of four cores there were none: in `steady.json` at 30,000 and 75,000 a second
(and at 30,000 on two cores), in `surge.json` and in `overload.json`, with their audits. The checker's stream took at most a fifth of a core. An audit took up to 1.6 cores for a second, which the savings covered.
Its old receipts cost up to 0.6 ms each. At 6 ms its 512 could not be answered within its 3 s.

## Members

- **Hashes, and no authority.** The mesh pins keys, and so does this. There is no chain to verify, revoking is deleting a line, and the configuration holds no secret.
- **A token is for one node.** A third of the validators may be faulty, and any of them could use a token at the others. So the client has one for each endpoint, and no way to give one to all.
- **Call by call.** A proxy sends many members' calls on one connection. Only the door must go by connection, and it bills whoever called last.
- **Asking for a certificate is a new input.** TLS parses up to 256 KiB of them before any hook runs, and keeps them with the connection. So a handshake has 16 KiB, and fails unless it shows a member's certificate alone, or none.

## Still weak

- Each new address can overdraw by eight turns of each kind, so thousands of addresses get past the budget for a long time. Only members cure that.
- An application's costly query is charged as a cheap one. The collector's work is not charged.
- Submissions share the door's rate with all else that is read. Strangers at many addresses dilute it, even where only members are served.
- The quarter is of the cores that the node has, and not of those that are free.

## Measured again

After the ceiling and the pages of megablocks had been added, one validator with its twelve applications ran on three cores, which have the same budget as four. It had 30 heights of about 7,000 transfers, and made two heights a second throughout.
One host kept 32 calls of each kind under way, and each figure is from 8 s.

| The flood | Answers a second | Cores, with the applications' |
|---|---|---|
| Queries, after 5 s and after 25 s | 7,746 and 6,667 | 1.7 |
| Dry runs of 16 legs, and of one (on crowded cores) | 125 and 2,002 | 0.3 and 0.8 |
| JSON, proofs and dry runs together | 31, 16 and 56 | 0.8 |
| Those and proven queries | 20, 28, 37 and 1,636 | 1.5 |

Queries stay above their rate for as long as the savings last, which is 13,333 of them.

# Tests of format 4 from the outside

## The question

Can the features that came with charter format 4 be made to lose confirmed data, sign twice, pay twice or answer wrongly?
The tester is a model that had written none of the code. It had about half an hour, and ran the unchanged programs as separate processes on five crowded cores, so nothing here measures speed.
Most chains were begun by ee4f8228, upgraded at a halt height, and then passed `set format 4`. The code changed meanwhile: the tests began on 7245667f and ended on the change that became adcc018d, and each result names its commit.

## What broke

**A fork with new keys of its own fools a new client that also has honest endpoints.** A second network with the same keys and genesis stood in for a thief of retired keys. It replaced three validators' keys, and settled a payment.
The true chain then replaced all four. A new Go client with the fork's archive and all four true validators as its endpoints took the fork's receipt in 6 of 32 runs, and in 7 of 16 beside one true validator. The command took it in 1 of 8, and TypeScript in none of 4.
Without the fork's own change of keys, none of 20 Go clients took it. By a reading of the code, whichever endpoint shows its links first wins, and the conflict with the other links is dropped without an error.
This was found with the two fixes of adcc018d in place, and was open when the tests ended. It was not compared with ee4f8228. The Go client [now refuses both chains](../decisions/tree-of-heights.md#two-chains-of-links).

**A new client took a fork's receipt although it had fetched the true charters** (9f7a45e8). With the fork and one true validator as endpoints, that happened in 9 of 16 runs, and with all four validators in none of 16.
The true links had displaced the fork's, but no certificate had shown them to be in force. With the fix of adcc018d it happened in none of 12.

**A restarted client did not know that format 4 was in force** (9f7a45e8). If the validators had last changed under format 3, it had not saved the later links, and so asked for no proof.
It took a forged receipt from a mock archive, which was its only endpoint, in 4 of 4 runs. On a chain that began with format 4 it took none of 2, and likewise with the fix of adcc018d.

**A revoked file paid** (89926787). The guide said that the first party revokes a sealed file by using its idempotency key for anything else. That holds only while the revoking payment's key is remembered.
Three files that were revoked under a deadline of 5 s all applied 11 minutes later. The control was revoked under the file's own deadline, and was a duplicate.
c41fd29c has changed the advice and not the protocol, so a revocation under an earlier deadline still lapses.

**`Client.Lookup` and `megablock receipt` panicked** (7245667f and 89926787) when an honest archive showed a receipt of retired keys before the council had named `earlier_heights`. Every such call did, and none after that motion. dd9304cf has mended it.
After that fix, in 3 of 6 runs the first calls just after the change of keys still took that receipt without a proof, and later calls refused it. The home had probably not yet seen a height of the new keys, but that was not traced then.
A later reading of the script and the client agrees. Those calls named the archive as their only endpoint, and the script had waited only for the validator to vote, and not for the 64 heights after which its new keys are in force.
A client takes keys for retired once it has seen a certificate of their successors, so until then their word is a proof. A false receipt would need the old keys and the client's only endpoint, which is [a listed limit](../../docs/known-issues.md#limits). The runs were not repeated.

## What held

| Subject | Test | Commit |
|---|---|---|
| Idempotency keys | Two Go gateways, one in TypeScript and the command sent the same 6,000 payments, with deadlines from 0 to 90 s, and repeated old ones. There were 87 faults: kills, wipes, reboots, hung applications and killed gateways. Validators kept 90 s of history, and the longer run outlasted the first keys. No proven balance contradicted a "paid" or a "not paid", none was paid twice, and `Watch` showed each payment once. | 7245667f, 9f7a45e8 |
| The command's statuses | Keyed payments gave the documented status beside a hung or suspended application, as node legs, with a sponsor, and after a change of the account's keys. | 9f7a45e8 |
| Signing | About 160 sequences of reboots, wipes, blackouts, rolled-back disks, changes of keys and fail-backs with wiped peers ran on four and on seven equal validators. None raised an alarm of equivocation, or halted the chain unexpectedly. | 7245667f, 9f7a45e8, a5604867 |
| Honest old heights | After `earlier_heights`, an archive proved receipts, references and histories from all three periods, across three rounds of new keys, pruning and a wipe. | 7245667f |
| Statements | Deleted, inserted and changed movements all failed a statement. A changed `legs.method` did not, since the tally does not cover it. | 7245667f |
| Serial numbers | A file that was sealed for an invoice before rules 4 was rejected as `changed` by the invoice that took its reference. | 7245667f |
| Deadlines | One leg with times was refused under format 2 and in a `singles_only` application, and after format 4 it did not outlast a hung ledger. | 9f7a45e8, a5604867 |
| The store | Paged states of ee4f8228 were converted under kills. Over half a million transactions then left 125,000 accounts, and all sampled proven reads matched the receipts, across kills and wipes. | 89926787 |
| Signatures | The library, AVX2 and IFMA agreed on 385 good, damaged, unreduced and small-order signatures. | a5604867 |
| Subscriptions | 400 subscriptions of one client matched `History` under faults, in 21,589 entries. | a5604867 |
| Earlier bugs | The cases of stale references across a pause, the genesis after an install, and a roster that returns no longer showed. | a5604867 |

## What was only read

- The command sends a payment without `--deadline` once the network has forgotten its key, even if the only node that keeps its first receipt is down.
- The command refuses a deadline over five days ahead, so a file with a late `--not-before` cannot be revoked as its description says until then.

## What was not tried

Power loss, remote signers, wrong clocks, a validator with over two thirds of the power, a fail-back under format 3, archives with gaps, auctions, PostgreSQL, ABCI applications, the EVM and the web page were not tested.
The fail-backs relied on the nodes' own alarms, and nothing recorded every vote independently.

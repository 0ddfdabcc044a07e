# Tests of the heights in flight, and of what came with them

## The question

Can three heights in flight, the new kinds of keys, joined legs, ranges, scopes or issuers' policies be made to lose confirmed data, pay twice, answer wrongly or halt?
The tester is a model that had written none of the code. It had half an hour, and ran the unchanged programs as separate processes on five crowded cores, so nothing here measures speed.
The code changed meanwhile: the tests began on 337f9d418 and ended on a96f0423d. Unless it says otherwise, each find and its control ran once. All but the last two came from reading the code.

## What broke

**One seal paid any number of times** (337f9d418). No seal covered a transaction's list of keys, and the sender could add a made-up key to it. That gave a new ID with the same seals.
So a sponsor could repeat any sealed payment without a reference or an idempotency key until its expiry, even one by a key of Ed25519. Five of five copies applied, in both of two runs. With another salt instead, only the first did.
Since 7c00aa286 only the first applies.

**One payment stopped an application on every node** (2f6aae637). An application on a new network joins legs by itself. Its next release set `App.Context` and raised its rules, as the kit says, and so no longer took joined legs.
A keyed payment of two legs was then queued for it, and it stayed down, even after `joins off`. Without the key it ran on. Since eacdf20c3 the same steps pass.

**A member could count and date a rival's payments** (8ebb5bf32). `GetHistory` with a rival's reference and `wait` was always refused, but within 5 ms if the rival had used that number from the cursor on, and after 2 s if not.
That showed which references were used, and one's exact height. Since 6a37d705a the refusals that were compared take about 27 ms either way.

**A clawback with an idempotency key was booked wrongly** (337f9d418). It ran as joined legs, and the SQL index worked out their purses without `seize`. The payee's statement then failed, and blamed the tables. Without the key it passed, and since 284c4eb58 it passes with one.

**A frozen holder's pooled money can be bought out** (da2d627e2). In the guide's own example, a friend's trade took 2,997 of the holder's 3,000 frozen yen. The clawback then found 3, and freed the friend's dollars for the holder. Without the trade it found all.
This remains, and [the guide](../../docs/use/issuers.md#limits) now says how to prevent it.

**`trial` reported a false violation after a change of keys** (da2d627e2). Its model kept the rate of a retired node key, which the node takes away. 2f6aae637 changes the model, and the workload was not run again.
That run also broke rule 8, because the workload sent a motion while every validator was down.

**A follower that omits an application makes the command wait** if it is the only endpoint (2f6aae637). `tx`, `receipt` and `history` each took 2 s in place of 60 ms. `index` took 11 s, and then numbered that application's fields. This was open when the tests ended.

## What held

No run forked, lost a receipt, or halted for longer than its faults explain.

| Test | Result |
|---|---|
| Fourteen random workloads of `trial` ran on four validators, at 50 ms and with round trips of 80 to 240 ms. They had keyed and resent payments. Six had a Byzantine validator beside kills and cuts, four had power losses of some or all, and four had wipes. | None had a violation. Ten passed, and four count as not run. In two of those a fault did nothing. In the other two too many payments were built to be late, so the later workloads had fewer. |
| A chain of ee4f8228 was upgraded under load, and passed format 4, the ledger's rules 3, joined legs and an interval of 50 ms. It kept 20 s of history, and met about thirty faults: wipes, rollbacks, a disk from before format 4, reboots of all, hung applications, and changes of the interval during a wipe. | Every validator returned, and the balances matched 89,732 payments. |
| Six networks met 113 bursts of overlapping restarts, pauses and cuts, and five of them reboots too. They had 3 to 16 validators. One had a validator with over two thirds, and three had a dead one. | Each moved again, at worst 23 s after a burst, and the balances matched. The logs of three were searched in full, and report no second signature. A seventh run was spoilt by a stray signal from the tester's shell. |
| CometBFT's kvstore ran at 50 ms through about thirty faults. | Its root counted exactly the 1,618 transactions that applied. |
| A validator was wiped beyond its peers' retention, and it or its ledger was killed three times while it fetched ranges over thin links. | It returned. Its state was small. |
| A payment by a key of P-256, of secp256k1 and by a passkey was signed four times, and sent to two nodes at once. | Each paid once. The higher s was refused, and so was a passkey that had not verified its user. |
| A follower ran only the ledger, and was killed, wiped and given a longer list. | It served every receipt, the history and a statement. |

## What was only read

- [The design](../../docs/design/consensus.md#three-heights-in-flight) says that a validator precommits on a first polka only once it has verified the block itself. But `Executor.Verify` lets any polka stand in for a late copy's result, and a first one counts. To use that takes the node keys of a quorum, which is beyond the promises.
- The rules for first prevotes, the passes, the fences, the tree of tentative heights, the checks of a range and the log of rows showed no hole.

## What was not tried

No faulty proposer was written for the new rules, so only the modes of `trial` attacked them, and none of those tries to keep a term by proposing early or slowly.
No liar served ranges: the two workloads that were meant for that were so short that the wiped validator replayed.
Nor did the tests try validators that join or leave, a fail-back or a twin, remote signers, `revoke`, the EVM, the TypeScript client, a large table of rows, or scopes and policies on an upgraded chain.

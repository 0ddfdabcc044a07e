# Tests of grants, attestations and freezes

## The question

Does what changed after e79007be hold on real processes? The tester is a model that had written none of the code. It ran the unchanged programs of db6da575, and later of bfb711a9, for 25 minutes on a crowded machine, so nothing here measures speed. Every chain had been amended.
A watcher compared the blocks that each key had signed at each position, and the nodes' roots. It cannot see round 0's statements, which are in no record, so for those we rely on the nodes' own reports of equivocations.

## What broke

**Validators that are a quorum together fork the chain if they fail back together.** They moved to spares by `recover-signer`, with the `--void-above` that `status` printed and without `--gone`. A hundred heights later a reference paid, and the spares stopped.
The first machines then vouched for each other by their memos, and decided the spares' heights anew. Where the others stayed away, one height had two certified roots, and the same reference paid again with a verified receipt. Nobody lied, and no disk was wiped or rolled back.

| Those that fail back | The other validators | Runs that forked |
|---|---|---|
| 35 and 36 of 101 | Stopped | 2 of 2 |
| 60 and 11 of 101 | Stopped | 1 of 1 |
| Three of four that are about equal | Paused | 1 of 1 |
| 35 and 36, started 20 s apart after both spares have stopped | Stopped | 1 of 1 |
| 35 and 36 | Paused until 0.66 to 1.2 s after the start | 3 of 3 |
| 35 and 36 | Paused until 0.26 s after the start | 0 of 2 |
| 35 and 36 | Running, on loopback (the control) | 0 of 2 |
| 35 and 36, rebooted | Stopped | 0 of 1 |
| 35 and 36, without `signer/` | Stopped | 0 of 1 |

A stint is noticed because the spare's quorum and the first machine's share a validator. Here the shared one is itself a stale machine. `Engine.Current` concludes as soon as a quorum has vouched, and `awaitedByQuorumKey` guards only a single key.
We first reported that the machines wait 15 s before they sign. That was the time of a hundred idle heights, and they sign within a second. So nobody need be away for long, and starting them one after the other is no remedy once both spares are down.
A wait for the rest, when the whole quorum has only just started, would cover late answers and not a longer absence. It was not tried. The fork was not mended, and is among [the limits](../../docs/known-issues.md#limits).

## What held

**Grants, restarts and wipes.** Each network had a follower and 220 transactions a second: plain payments, bundles, references and payments with times.
One, two or all validators were killed, paused, rebooted, wiped or rolled back. Some were killed again while they returned, or while a change of keys, powers or the block interval was pending.
CometBFT's remote signer ran as a process of its own, and was killed, paused, or slowed by up to 200 ms for each write. No key signed twice, no node exited, every validator returned, and the payees' balances matched the receipts.

| Network | Faults and changes drawn | Signatures compared | Payments |
|---|---|---|---|
| 4, of which 3 have remote signers | 109 | 8,989 | 85,988 |
| 4, which keep 40 s of history | 165 | 27,263 | 78,876 |
| 4, made by ee4f8228 and upgraded, with 2 remote signers and a window of 480 | 66 | 6,911 | 60,756 |
| 4, of which one has 80 of 101 | 72 | 13,293 | 44,192 |
| 4, with 700,000 accounts in the genesis, mostly wiped | 57 | 13,648 | 63,172 |
| 7, of which 4 have remote signers, at bfb711a9 | 69 | 13,093 | 50,568 |

Some draws did nothing. In the first two runs, faults of the script spoilt every rotation and some of the motions, and those runs have no rollbacks. Rotations passed in the third, fourth and sixth.
The fourth had 72 s without a receipt. That is as long as the script keeps one validator down if the chain stands still, so we take it to have drawn the one with 80, which it did not log.
The fifth had 52 restores and 3 leaps, and none of 8,851 reads denied a funded account. Its genesis is large enough to be made in the background, but we did not confirm that from a log.

**Members.** A member with a scope sent 308 requests to a validator and a follower, for its own records and a rival's, with mixed and overlong lists of keys and other spellings of addresses. No reply had a proof of state, or the rival's record or amount.
A proxy then told eight kinds of lie to the command and the TypeScript client, about a record and about a row. It replayed a reply, put old facts under a new certificate, put an old value under new signatures, and claimed an absence. It also gave one signer, one signer four times, an empty attestation and none. All 32 were refused, and the honest replies passed.
All of 1,380 further reads succeeded while every validator rotated its keys, one was wiped, one was paused and the powers changed.

**Freezes.** Three accounts added, removed and traded in 106 rounds, beside 63 freezes, some seizures, kills and wipes. One began with 64 created pools, and its 65th was rejected. After each round the yen and the exchange's dollars added up, and so did each created pool's shares.
An account whose yen were frozen had no share of their pools, and had as many yen as at its freeze, less what was seized. 354 transactions were `barred`.

**Keys and deadlines with a window of 1,200.** The command raced `send`, `revoke` and keyed retries on 502 files, beside faults and changes of the block interval, and asked again once every validator had been wiped. No verdict was wrong, and no file paid twice. This run did not wait until keys were forgotten.

## Read, and not run

We read the quota for costly bundles, the batches of rows, and the short leap's lookups, and saw no fault. The loads had only 300 rows, so no change of rows was large enough for a second goroutine.

## Not tried

Costly bundles, the web page, a member's dry runs and streams, leaks through timing, a validator that lies to its peers about an attestation, added and removed validators, Horcrux, power losses, and freezes in lending or on an upgraded network.

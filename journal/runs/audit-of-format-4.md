# The audit of format 4, and every promise's verdict

## The question

Do the promises hold on real processes under format 4 and heights of 50 ms? [The black-box audit](../../audit/README.md) had not run since either came, and knew nothing of what format 4 promises.
The reader and tester was a model that had written none of the product. It had seven cores of a machine whose load stood between 160 and 550, so nothing here measures speed.

## The runs

All accepted P9 and P25, which [no program can keep](../../audit/PROMISES.md#known-to-be-broken).

| Commit | Took | Faults | Lies caught | Result |
|---|---|---|---|---|
| 83abbd26 | 25 min | 69, and 39 skipped | 107 of 115 | Failed, and out of time: its cores were shared with everything else. It showed one rule that was out of date, and the first sign of the leaps below. We put its other failures down to a stray SIGHUP from our shell, a flood too starved to be refused, and a record that ended before the chain did. |
| 43d81199 | 20 min | 158, of which one was not staged | 151 of 151 | Failed on P49 and P50, by the leaps below. From here on its processes had priority on their cores. |
| d3f3ebfd | 2 min | 21 kills, pauses, cuts and wipes of `equal` | 6 of 6 | No violation, after the mend of the leaps. The new staging of P63 passed three times by itself. |
| 7808813b | 24 min | 157, and one skipped | 151 of 151 | **Out of time, and so no pass.** Only P9 and P25 broke, in 946,753 requests and 37,195 heights. The last fault, which is P63's, came after the audit's deadline. |
| 7808813b | 1 min | That fault by itself | 1 of 1 | No violation. |
| dc9e998c | 2 min | 11: a recovery, a restart, a reboot, P63's, and most of `bank` | 7 of 7 | No violation. It has two later changes of the product, to recoveries and to a launch's rounds. |

So no single run has passed. We did not lengthen the deadline, and no run had the six free cores that the audit asks for.

## What changed in the audit

- **A ninth network, `bank`, and a sixth judge** check P199 to P207 on an amended chain that prunes, beside kills, pauses, cuts, wipes and old disks. Sixteen new lies show that those rules can fail.
- **Row 0 begins with more credit under format 4,** as the charter's reference says, and the model follows.
- **The liar of P63 is staged anew.** It was a twin that never voted. Such a twin now takes a fence, which silences the true validator, so the chain stood where it had to move. The liar is now cut off together with its victim, and its key goes on with the rest.
  The rule, its window and its limits are the same. A build in which a third renews a node's lease breaks it 122 times, and a second reader, also a model, found it as strict.

## What broke

**After a plain crash, recent reads were `PRUNED`.** Copies that started 20 to 120 heights behind leapt to the tip, on the pace of their first second. That was a regression from ee4f8228, and showed in both of the first two runs.
We did not excuse it in the audit. Since 2864c4eb a leap on pace needs ten seconds of replay. A copy that is still 3 s behind by then leaps as before, and the audit would count that too.

**A joint fail-back forked the chain although the other validators ran throughout,** if those had moved to other ports while the spares ran. [It took two mends](../bugs/consensus/quorum-key-forks-after-a-fail-back.md).

| The rest | 2ad0f528 | d3f3ebfd | From bbbee112 on |
|---|---|---|---|
| Have moved, and the first machines start as the spares stop | 1 of 1 forked | 0 of 3 | 0 of 1 |
| Have moved, and the first machines start 2 to 20 s later | 2 of 2 | 3 of 3 | 0 of 6 |
| Have moved, and are paused for 3 s | Not run | 1 of 1 | Not run: it is within [the limit](../../docs/known-issues.md#limits) |
| Have rotated their keys | 0 of 2 | Not run | 0 of 1 |
| Are paused for 5 to 10 s, or not at all | 0 of 5 | Not run | 0 of 3 |

We guessed that the first mend failed because the vote that it showed was of round 0. The cause was that nobody asks a peer that seems down, and one that cannot dial seems so after a second.

**A member read the amount of a rival's invoice** in 2 runs of 2, from a dry run of `invoices pay`, after eight guesses at its two small numbers. It is not mended, and is among [the limits](../../docs/known-issues.md#limits). The audit does not stage it.

**Once, two backfills gained no height for 40 and 52 s,** on validators that had returned from old disks, with an archive in reach and a load of 250. Nothing was lost. Forty-four staged returns did not repeat it, and the cause is not known.

## The promises

[PROMISES.md](../../audit/PROMISES.md) has each one's words. "Kept" holds for the staged faults on 7808813b, and [the known exceptions](../../audit/PROMISES.md#known-to-be-broken) stand.

| Promises | Verdict |
|---|---|
| What is saved stays saved: P1 to P3, P21, P29, P30, P55, P56, P98, P99 | Kept |
| Bundles are atomic, and money is conserved: P4, P5, P40, P42, P94 | Kept |
| One state at each height, with proofs: P6, P7, P27, P49, P50, P60, P86, P89, P95 | Kept |
| Disagreement and lack of a quorum do not commit: P8, P10, P11, P31 to P33, P80, P88 | Kept |
| A minority's disagreement stops the height: P9 | Broken, by design |
| Reads never go back, and no node passes for current: P12, P17 to P19, P37, P57, P61 to P63, P77, P79, P87 | Kept |
| Transactions apply once, and clients say so truly: P34 to P36, P38, P51 to P54, P76, P91, P92, P108 | Kept |
| Faults cost only time: P13, P14, P16, P22 to P24, P26, P41, P44, P45, P58, P64, P68, P70, P71, P78, P81, P90, P96, P97 | Kept |
| A second wipe at once needs no operator: P25 | Broken, as known |
| No key signs twice, and one that does is shown: P20, P43, P46, P66, P93 | Kept |
| Members, prices, shares and the council: P74, P75, P85, P100 to P107, P112 | Kept |
| Idempotency keys and deadlines: P199, P200 | Kept |
| Watches, and proofs of rows and heights: P201, P202, P207 | Kept |
| Scopes and attested reads: P203, P204 | Kept, but for the invoice above |
| Freezes: P205 | Kept |
| The way back from an old or empty disk: P206 | Kept |
| Upgrades without a halt (P208), the brief's rate (P15), power loss (P28), and the rest of [TESTS.md](../../audit/TESTS.md) | Not tried here |

## What else held

Each chain had been amended. Each line is one run, unless it says otherwise.

- **Keys that are forgotten while their payments wait.** Twelve payments were ordered around an outage of the ledger that lasted 15 minutes, in which every validator was wiped twice and history was pruned. The command asked and retried about 470 times, with the deadline and without. None paid twice, and no verdict was false. Our first two tries staged nothing of the kind: one mixed two builds, and in the other the command had its keys remembered for days.
- **Grants and terms.** In 54 faults the proposer of the moment was killed, paused or rolled back, also while the quorum needed it. None of 13,942 signatures conflicted, and the longest tenure was 3.2 s. Nor did any conflict in 92 further faults, which included changes of keys, powers and the block interval, beside 43,864 payments.
- **A forged way back.** An empty disk was given the whole, well-formed ledger of another chain with the same genesis. The node replaced it, and all 3,027 answers were the chain's.
- **Freezes.** In 133 rounds of trades, 81 freezes, seizures and wipes, no frozen asset moved, and all money added up.
- **Six scripts of faults in ee4f8228** showed none of them, on d3f3ebfd, 7808813b and dc9e998c.

## Not tried

A rolling upgrade, since no earlier release runs beside this one. A power loss, wrong clocks, remote signers, ABCI and EVM applications, the TypeScript client, the web page, and leaks through timing.
A validator that lies in the peer protocol, about ranges, grants or attestations: the only liars were twins and wrong applications. Validators that are added or removed, a network upgraded from format 3, more than ten validators, and any load above a few hundred transactions a second but for short surges.

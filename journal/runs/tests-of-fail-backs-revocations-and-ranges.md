# Tests of fail-backs, revocations and ranges

## The question

Do the fixes for the known wrong answers hold on real processes? The tester is a model that had written none of the code. It ran the unchanged programs of e79007be for half an hour on a crowded machine, so nothing here measures speed.
Every chain had been amended. Those of format 3 were made and amended by ee4f8228, and all their nodes were then stopped and upgraded.
A watcher read each machine's signer's record every 10 ms, and compared the blocks that one key had signed at one position. It cannot see round 0's prevotes, which are in no record.

## What broke

All of it needs a validator with over two thirds of the power. It moved to a spare by `recover-signer`, with `--void-above` at the newest height and without `--gone`. Forty heights later a reference paid, and the spare stopped.
The first machine then signed the spare's heights anew. One height had two certified roots, and the same reference paid again with a verified receipt.

| Trigger | Runs that forked at e79007be | Control | At b03268cb |
|---|---|---|---|
| A peer with 12 of 101 has been wiped, and two with 9 are away. The wiped peer's answer counted. | 5 of 5, which include a reboot, other powers and format 3 | 0 of 1 | 0 of 3 |
| The first machine, with 90 of 101, lacks one or both of `signer/stints.*`, and reaches nobody. It had then "met" no peer, and signed after 15 s. | 2 of 2 | 0 of 1 | 0 of 2 |
| That peer's disk has been rolled back in place to the time of the move, and the two others are away. Its record is whole, so `greeting.isWitness` counts its answer. | Not run | 0 of 1, at b03268cb | **2 of 2** |

Commit f67faaa8 mended the first two. The third was found in testing that, and was open at b03268cb. No limit covered any of them, since the chain had recorded the spare.
A peer that had only lagged, or lost only `data/`, did no harm. Nor did one whose restored files showed that they were copies, or out of date.

## What held

**Other fail-backs.** The machine that took over was unchanged, rebooted, without `signer/`, or had a copy of the other's files. Witnesses were restarted, rebooted, wiped or left behind, and some moves came before the last had its fence. No key signed twice.

| Validators | Format | Moves | Wiped witnesses | Signatures compared |
|---|---|---|---|---|
| 4 | 4 | 31 | 15 | 3,675 |
| 4 | 3 | 34 | 10 | 4,151 |
| 7 | 4 | 46 | 9 | 8,908 |
| 4, of which the moving one has 80 of 111, and no peer stays away | 4 | 10 | 4 | 1,442 |

**Revocations and keys.** Each payment had a payee of its own, whose balance judged every verdict. Singles, joined legs and bundles ran with and without sponsors, beside kills, wipes and blackouts. No verdict was wrong, and no file paid twice.

- The command raced `send`, `revoke` and keyed retries on 688 files under format 4, with Ed25519, P-256, secp256k1 and a policy of the last two, while applications also hung. It asked and sent again after eleven minutes, when every validator had been wiped. Under format 3 it did so for 289 files with references, and passed format 4 in between.
- The Go client ran 168 cases with the least keep, with a passkey in software too. A revoked file did not pay twelve minutes later, even if a shorter payment had used its key first. All 24 retries with a new deadline paid again once their keys were forgotten, as the guide says, and none of the 24 with a longer keep did.
- Validators that keep 40 s of history then call a revoked file `unknown`, so a repeat of `revoke` needs an archive.

**Ranges and the archive.** With 400,000 accounts and 1,600 transactions a second, a validator returned 32 times in three runs, after a wipe or a long absence. During its imports it met 59 faults: kills, a full disk, damaged ranges, and peers that died or paused.
The archive met 61 kills and full disks, or lost an application's `state/`. One run began with an archive of ee4f8228. Every return ended, 693 verified reads of the archive gave the same again, and the balances matched 1.26 million receipts.

An earlier run of 28 returns has no verdict on balances, since its load could not verify an amended chain's receipts. One of its 485 reads of the archive printed differently the second time. Both answers were verified, and the second was the true value.
The first was not kept. It may have lacked only the schema's labels, but that was not shown. Another run ended when the tester's own shell hung up on two paused nodes.

**The rest.** The scripts of six earlier finds pass. That for hashed references sends only 40, which now fit in 128 ranges, and the documents no longer advise them. A statement fails once two movements that cancel are deleted.
`TestAChainOfTheReleaseWithFormat3GoesOn` is in the gate, and passes. The model `stints` holds with wipes, also with `SEVEN`, `SLOW_CLOCK` and `DEPTH=2`. With `FORGETFUL` it breaks, as its limit says. The model `hearsay` went with its mechanism.

## Read, and not run

The limit on a snapshot of memory has one sentence in the journal, and no attempt. A hypervisor's generation ID, or a jump of the wall clock, might show some resumptions.

## Not tried

The TypeScript client, a real authenticator, remote signers, lying peers, power losses, changes of keys beside a fail-back, a full table of keys, forgeries by retired keys, and whether each fix's test fails without it.

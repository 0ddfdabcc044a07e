# A rolled-back disk: a memo, five sixths, and a recovery that needs no operator

**The problem.** After a start a key waited 15 s for witnesses of its later votes, and then signed. So a disk that was rolled back
[signed twice](../bugs/consensus/rolled-back-disk.md) if its witnesses were out of reach, and with one of four dead every restart of another stopped the chain for 15.6 s.
The argument that nothing could be done assumed that a node has only its disk and its messages, and must go on by itself. Neither is needed.

## The rules

1. **The memo.** The last signed position goes to a file on a tmpfs, after the record is saved and before the signature leaves. If the record explains the memo, it is whole. Otherwise it is lost.
   The memo also names the position about to be signed, and one that the record has outrun is discarded: the key has run where that memo was out of sight, as by hand in place of systemd.
   No memo is written while the record is in doubt, or a kill would turn the doubt into proof.
2. **Without a memo,** the key goes by its record only above the heights at which it can have signed. At first it also did once all had answered, which [let it sign twice](../bugs/consensus/rollback-that-nobody-shows.md).
3. **Five sixths.** Otherwise the silent, together with half of all the power, must be no quorum. Then every quorum has a member that answered, is honest and remembers,
   while liars hold under a third, and liars and rolled-back keys at most half. So no decided height is hidden, and the node vouches.
4. **It then recovers by itself,** since its votes at the open heights may have reached only the silent. It bars those rounds, opens beyond them and takes its lock from five sixths, as `recover-signer` does from all.
   The bar rests on the first answers: by later ones, each of a hundred keys would open two rounds beyond the last. A claim counts as silence if it lies over three rounds beyond the last believed one, or over 64 beyond a third of the power, so no liar sends it far.
5. **Two thirds that have forgotten** say so in their answers. A recovery then signs nothing until `--void-above`. A record that is lost only because of `recover-signer` does not count, so one command ends a blackout.

The 15 s remain as a delay before 3 and 4, and permit nothing.

## What each gains and costs

| Change | Before | After | Method |
|---|---|---|---|
| The memo: a kill and a start beside a dead quarter, until two more heights | 15.6 s | 0.32 to 0.57 s | Real processes on a busy machine, five tries |
| Five sixths | Signs twice after 15 s | Waits | `TestARestoredDiskDoesNotSignTwiceWhileItsWitnessIsOutOfReach` |
| Recovering by itself: three heights after a blackout, with 6 of 7 or 16 of 19 | 15 s and three intervals of 0.1 | 15.4 s | Fake time |

`MEGABYTES=4000 spec/check recovery -DSILENT -DLOSSES=1` searches rule 4, which holds in all 42.7 million states. It has four rounds, no nil polkas and only the nil precommits that matter: with all of them it outgrew 4 GB. Without the rule there is a fork, and with answers from under five sixths a double signature.

The cost is that a quorum which needs a rebooted key waits while over a sixth is silent, or silent and not voting. The simulation's operator acts only in a calm, on what the status says, and only if the faulty alone hold that much.
In 2,500 seeds it acted 364 times, keys made 181 openings by themselves, and all seeds passed.

## What lost

- **A mark of clean shutdown, or a boot ID on the disk.** The first is in the image, and the second survives the rollback of a volume.
- **Signing at once after five sixths have answered.** That was the prototype. It leaves the fork that the model finds.
- **Recovering even when all have answered**, at first. It was adopted later. It would also cover votes that only liars remember.
  But a rebooted key then needs five sixths to *vote*, so one of four that answers and cannot vote halts the chain. 20 of the first 397 bare seeds failed for want of progress, with the same operator.

## What the simulation found later

- **Seed 20274632: an opening was taken for a lie.** At first only claims within three rounds of a third of the power were believed. After a blackout one key opened in round 3, a second beyond it in round 5,
  and the rest counted the second as silent. With one more silent validator they waited for an operator. Each believed claim now earns the lead anew. To believe is always safe, since liars are counted in the half,
  and a liar's round is taken only where its silence would have halted the chain. `TestARebootBelievesAnOpeningThatFollowsAnother`.
- **Seed 20280220: the unit of power mattered.** An amendment had doubled powers of 2, 3 and 4. A rebooted key then waited for the smallest, because 4 and half of 18 make the quorum of 13, though no set of validators has 9.
  The half is now rounded down to a multiple of the powers' greatest common divisor. So four of five with power 10 each recover by themselves, as they did with power 1. `TestTheUnitOfPowerDoesNotDecideWhetherARebootNeedsAnOperator`.
- **Seed 20322074: a halt that named no remedy.** A key rebooted a second time during its recovery, now beside over a sixth that stayed silent. It so vouched for nobody, and the one other honest validator waited for that.
  Its status asked only who had passed its rounds, found no quorum, and did not call the operator. It now also asks who has answered. `TestAKeyThatRebootsInItsRecoveryNamesTheSilentToItsOperator`.

## What is left

A key counts toward the faulty third after a snapshot of memory. [Stints](stints.md) notice that it has run on another machine since its memo.
When many operators run `recover-signer --gone` one after another, each key still opens two rounds beyond the last.

# A key on a second machine: stints, and no nonce in the chain

**The problem.** A validator that [fails back from a spare](../bugs/consensus/fail-back-signs-twice.md) has a whole record and a memo. It must learn of the spare from whichever quorum answers first, and the spare's votes may have reached none of those.
So the spare must leave a trace before it signs.

| Option | Closes | Leaves, or costs | Evidence |
|---|---|---|---|
| Distrust a memo once the chain has gone on without the key | Most fail-backs | With one of four down, the return of another that was killed needs an operator. | Argued |
| A nonce in a node leg, and a fence: a run stops once it executes another's | A spare that joins a running chain, even while both machines run | A spare that the chain needs can order no nonce, so it comes in unfenced. Each wipe sits out 64 heights, and a second fault in those halts the chain. It needs charter format 3, and a door that admits the leg. | [A model](stints-nonce.pml), for `spec/`. With `-DTWIN -DFENCE -DRECOVERED` it signs twice. A review had found it sound without the last, and had run the halt with an abstention that long. |
| **Stints, which peers save** | A fail-back, also on a halted chain and under format 2 | Two machines that run at once, and the case below | `spec/stints.pml` holds in 190,471 states. Built. |

The nonce was modelled and not built, since stints close the listed case without its halts. **So format 3 needs no leg for this.**

## The rules

1. A memo holds the number of its stint. A run without one takes a new number from its clock.
2. Each greeting names the stint, signed by the node key. The peer saves it before it answers, and shows the validator's last four others.
3. A later stint voids the memo and all answers. The run takes a number above it, and goes on as after a reboot.

A spare abstains on the word of over two thirds beside itself, and the first machine needs a quorum. The two sets share over a third without that validator, and so an honest one.

At first a run kept its answers when it had to raise its number. The model showed a double signature with a slow clock, since those peers then hold the lower number (`NO_GREETING_AGAIN`).
A later stint could also have marked the record as lost. But a validator with a third of the power would then need its operator after each fail-back.

## What is left

A spare can come in with fewer answers: by a fresh block, or by a recovery without some validators. If it never reaches the rest, the two quorums may share only liars (`FRESH`).
The nonce would close that for a fresh block, and not for a recovery. To demand a quorum of others would let one of four that votes and never answers keep a wiped validator out for good, which [was a bug](../bugs/consensus/wiped-without-vouchers.md).
A peer that loses `data/` forgets the stints too. A machine that runs on, or is only paused, greets nobody anew, so two machines must still never run at once.

## What a test of the fix found

A model-run test on real processes found both.

- **A key that is a quorum by itself asked nobody** (anvil-1). With powers of 10, 1, 1 and 1, the first machine decided the spare's heights anew before an answer came, and the chain forked.
  Such a key now waits for over half of the power that has ever greeted its machine, or for 15 s. To wait for good would halt a chain that needs none of them, so a fail-back that reaches nobody is still unsafe. `TestAKeyThatIsAQuorumByItselfAsksItsPeersAfterAFailBack`.
- **An earlier release's memo has no stint** (anvil-3). After going back to it, the next upgrade takes the machine's own former stint for a spare's, and counts as a reboot. The two look the same, so that stays.

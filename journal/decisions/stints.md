# A key on a second machine: stints, and a fence

Since format 4 [the chain keeps the fences](fences-in-the-chain.md), and hearsay and its model are gone. This entry tells how it came to that.

**The problem.** A validator that [fails back from a spare](../bugs/consensus/fail-back-signs-twice.md) has a whole record and a memo. It must learn of the spare from whichever quorum answers first, and the spare's votes may have reached none of those.
So the spare must leave a trace before it signs.

| Option | Closes | Leaves, or costs | Evidence |
|---|---|---|---|
| Distrust a memo once the chain has gone on without the key | Most fail-backs | With one of four down, the return of another that was killed needs an operator. | Argued |
| A nonce in a node leg, and a fence: a run stops once it executes another's | A spare that joins a running chain, even while both machines run | A spare that the chain needs can order no nonce, so it comes in unfenced. Each wipe sits out 64 heights, and a second fault in those halts the chain. It needs charter format 3, and a door that admits the leg. | [A model](stints-nonce.pml), for `spec/`. With `-DTWIN -DFENCE -DRECOVERED` it signs twice. A review had found it sound without the last, and had run the halt with an abstention that long. |
| **Stints, which peers save** | A fail-back, also on a halted chain and under format 2 | Two machines that run at once, and the case below | `spec/stints.pml`. Built. |

Stints came first, since they close the listed case without those halts. A nonce was [built later](#the-fence), in a form that needs no leg.

## The rules

1. A memo holds the number of its stint. A run without one takes a new number from its clock.
2. Each greeting names the stint, signed by the node key. The peer saves it before it answers, and shows the validator's last four others.
3. A later stint voids the memo and all answers. The run takes a number above it, and goes on as after a reboot.

A spare abstains on the word of over two thirds beside itself, and the first machine needs a quorum. The two sets share over a third without that validator, and so an honest one.

At first a run kept its answers when it had to raise its number. The model showed a double signature with a slow clock, since those peers then hold the lower number (`NO_GREETING_AGAIN`).
A later stint could also have marked the record as lost. But a validator with a third of the power would then need its operator after each fail-back.

## The fence

A spare can come in with fewer answers, by a fresh block. If it never reaches the rest, the two quorums may share only liars. To demand a quorum of others would let one of four that votes and never answers keep a wiped validator out for good, which [was a bug](../bugs/consensus/wiped-without-vouchers.md).
Such a validator gives nothing but votes for blocks. So the trace must be in a block, where a vote for it is the answer.

| Carrier | Verdict | Evidence |
|---|---|---|
| A node leg, or a field of the manifest | A validator that every quorum needs votes only for its own blocks, and leaves the nonce out. The key then never returns. | Argued from `TestARebootedValidatorComesBackBesideOneThatChoosesTheBuilders`, where only that one builds |
| That, and voters refuse a block that lacks a nonce which they know | A faulty validator could have honest proposals refused, by showing nonces to some. | Argued |
| **The precommits' times, below the millisecond** | Every block holds a quorum's precommits, so no builder can leave it out. No format of a block changes. | Built. `spec/stints.pml` holds in 2.2 million states, and signs twice with `NO_FENCE`. |

The nonce is a height, so that it fits and can be compared: two above the fresh block, which the first machine's record cannot have reached.

1. The spare tells its peers that height. At heights that are its slot modulo the number of slots, they put its age into their precommits.
2. A voter saves the highest fence that a blocking share of a block's precommits carries, before it prevotes. It goes on carrying that, for a million heights.
3. The spare's bound counts only once it has seen a polka for such a block.
4. An answer shows the asker's fence. It does not count for a memo below that, and a blocking share of them voids the memo. So a liar gains nothing that silence would not give it.

Earlier releases leave any digits there, so all this is behind format 3. It changes no result. Nothing waits out the lag of execution, since the engine reads the fence itself, and so the halts of the first design do not arise.

**Cost.** Only a key that a quorum of others does not answer waits for its fence: two heights, and its slot's turn. With four validators it voted again at height 24 with and without, where only the silent one builds.
A prevote waits for a sync if its block raises a fence.

## What no program can mend

A machine that was only killed must sign once a quorum answers, or one crash beside it would halt the chain. So it signs twice wherever no message from the spare, direct or passed on by the honest, need have reached it by then.
[A model](../../spec/ignorance.pml) whose nodes tell all and forget nothing finds two such cases.

- The operator has recovered the spare without a validator. The first machine then hears that one and a liar. To wait for it would leave no way on if it is really dead.
- The key is a quorum by itself and reaches nobody. Its peers may all be dead.

A machine that runs on, or is only paused, greets nobody anew, so two machines must still never run at once.

## Hearsay

A peer that loses `signer/`, has it rolled back, or joins later, knew of no earlier stint. With seven validators, two liars and one wipe sufficed.

| Option | Verdict |
|---|---|
| Every start without a memo commits a fence. | That keeps each wiped validator out for a turn of all slots, and a spare that the chain needs can commit none. Argued. |
| A new peer's answer does not count for a memo from before its time. | A validator that was down meanwhile cannot end a halt by returning. Argued. |
| **Answers pass on everyone's newest stint.** | Built, behind format 3. `spec/hearsay.pml` holds in 300,000 states. |

Such a peer vouches only once a quorum of others has, and those share an honest validator with the spare's. A stint is signed, so no liar can add one.
The shared validator may meet the spare only later. It then shows the wiped peer's new stint, and the spare takes that peer's old answer back. That is as if the answer had been lost, so it adds no halt.

Two things went wrong on the way.

- An answer that was taken back restarted the wait for witnesses, so a liar with ever new stints could prolong that for good. `TestALiarThatChangesItsStintProlongsNoWait`.
- The model's first draft let only the spare take answers back, and signed twice after two wipes. The wiped peers must do it too, as they do in the code.

**Cost.** An answer to a greeting is 74 bytes longer for each validator, and one with news waits for a sync at the asker.

## What is left

- **A wiped peer that comes in by a fresh block** has heard only a blocking share, perhaps of liars and one that never met the spare. To wait for more lets one that votes and never answers keep it out. Not to count its answer is the second option above.
- **A spare that came in by a fresh block** has left a fence, which a wiped peer relearns only at that slot's next turn. A fence has no signature. Passed on, a liar's would make a mere restart count as a reboot, and so halt a chain that needs it.
- **A peer that loses only `signer/stints.*`** keeps its memo, and so vouches before it has heard anyone. So does one that comes from a release without that file.

The last two were argued, and not staged. None is proved to be beyond mending. What could close the first two is a signed trace that blocks must carry, and the precommits' times have no room for one.

## What a test of the fix found

A model-run test on real processes found both.

- **A key that is a quorum by itself asked nobody** (anvil-1). With powers of 10, 1, 1 and 1, the first machine decided the spare's heights anew before an answer came, and the chain forked.
  Such a key now waits for over half of the power that has ever greeted its machine, or for 15 s. To wait for good would halt a chain that needs none of them, so a fail-back that reaches nobody is still unsafe. `TestAKeyThatIsAQuorumByItselfAsksItsPeersAfterAFailBack`.
- **An earlier release's memo has no stint** (anvil-3). After going back to it, the next upgrade takes the machine's own former stint for a spare's, and counts as a reboot. That [has been mended](../bugs/consensus/upgrade-after-going-back.md).

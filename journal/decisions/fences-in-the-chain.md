# The chain remembers that a key has moved

**The problem.** A validator that failed back from a spare could sign twice. [Stints, fences that peers saved, and hearsay](stints.md) each closed a part, and each left a smaller hole, because all three rest on what peers remember and any peer may be wiped.
`TestAFailBackIsNoticedAfterItsWitnessHasComeBackByAFreshBlock` showed the last one, and two more had been argued.

**The choice.** Each header lists each validator's fence. [The design](../../docs/design/rejoining.md) has the rules. `hearsay.go`, the fences in answers and on peers' disks, and the sync before a prevote that raised one are gone.

## Options

| Question | Option | Verdict |
|---|---|---|
| Where the table lies | Under the node's root | The root is computed while the block below is still voted on, before its precommits exist. And the engine holds certificates long before execution reaches them. |
| | At the end of the manifest, filled in by the engine like the draw | The first choice. Old clients refuse such a manifest, so it had to wait for format 4, which left [a hole](#before-format-4). It also tied the manifest to the block's precommits. |
| | A digest in the header, and the table beside it | A validator that jumps, or a chain that goes on from a follower's certificate, could lack the table. |
| | **In the header's `app_hash`, behind the root** | As well certified, under every format. About 5 bytes for each validator that has ever rebooted. |
| How a request travels | Signed, in the manifest | A validator that every quorum needs can vote only for blocks without it. |
| | In the precommits' times, for the slot whose turn the height is | As under format 3. A wiped validator would sit out up to 100 heights among 100. |
| | **The same, for the first waiting slot from that one on** | One waiting key gets its fence at the first height that it may. The worst case is unchanged. |
| A key that the chain needs | Waits too | The chain halts for good. |
| | **Signs, and owes its fence** | Stints guard it for those few heights. |

**Cost.** A wiped validator sits out four heights above the newest that it finds, where it sat out two. A second fault in those halts a chain that needs it, until its operator acts. After a blackout, n validators get their fences over n heights, while all vote.

## What went wrong on the way

- **A recovered key took a spare's fence for its own.** The first draft let it accept any fence above the height at which it had found the chain. The model showed a laggard and a liar making it current below the fence of a spare that had waited, and so had met few peers.
  `TestAKeyThatOwesItsFenceDoesNotTakeThatOfASpare`.
- **Then it took its own for a spare's.** If it was restarted while it owed its fence, and the fence was decided meanwhile, the start counted as a reboot. Seed 750000594 of that draft halted so beside a silent quarter.
  A fence now has a mark: zero for a key that waited, and otherwise the stint's number modulo 243, which is what the precommit's digits have room for. A run that learns of another stint with its own mark takes a new number.
- **And it took for a spare's the fence that it had asked to wait for,** just before it recovered after all (seed 750001009 of that draft). A run that has not been restarted now accepts that one too.
- **A wiped peer could come back before the owed fence,** and then tell the first machine that there had been no spare. The recovered key sees that peer's fence, and now pauses until it has greeted it again.
  A draft paused for every fence, and needed more in each request so as not to stall after a blackout. With marks, only a fence that was waited for counts.
- **A faulty validator that had been named as gone paused a recovered key for good,** by asking for a fence and falling silent (seed 750000028 of that draft). Only peers that the recovery relied on count now. One that answers first and then does so can still call for the operator, as it could by staying silent from the start.
- **That pause was not enough after a restart.** The model stopped the spare while it owed its fence, let the first machine sign on the word of the wiped peer, and started the spare again. It now drops its memo there.
- **Dropping the memo with a missing `signer/stints.*` hid a rollback** to before the first start, which only the memo could show. The record is now checked against it first.
- **A running machine took its twin's fence for a reboot.** `TestTwinsAreNoticed` failed so. The original recovered unattended at the very height from which the twin was free to sign, and never said that its key ran twice.
  The twin saw its votes, sat out, and got another fence, four times in three seconds. Such a record now counts as lost, and a run that is ousted twice stays silent.
  To stay silent at once would strand a fail-back that a laggard and a liar had made current below the spare's fence.
- **Three ways around that remained,** each staged in `twin_test.go`. A machine that was shown the twin's stint before its fence counted that as a reboot, recovered, and took the twin's fence for its own. One that owed its fence did the same. And two that waited shared one fence.
  Now a later stint from a peer that had answered without it loses the record, a key that owes its fence goes on greeting, and a fence that is waited for has a mark too. That leaves 122 marks of each kind, where a recovery had 243.
  Two machines that wait at once keep raising their stints above each other's, and may both stay silent until one is stopped.
- **A machine with a validator's next keys silenced the one with its present keys.** Peers admit the next keys from their announcement, so such a machine without a memo got a fence for the slot at once.
  `TestAKeyThatIsYetToStartDoesNotVouchToItself` hung so, once it ran with fences. Such a key now asks for a fence at the last height of the former, which that never signs above.

## What is left

- **An owed fence, and peers that are wiped and recovered at that very height.** The first machine, those peers and the faulty are then over half of the power, which no recovery tolerates. `spec/stints.pml` shows it with `FORGETFUL`.
  Hearsay covered a part of this. It was not kept for that, since the peers' own recoveries are unsafe there anyway.
- **An owed fence after `--gone`.** The limit is narrower than it was: once the chain has the fence, no witness is needed.
- **An owed fence, a spare whose clock is behind the first machine's boot, and no peer left that has met that machine.** The spare's stint is then the lower. Likewise, one in 122 such spares has the first machine's mark. Neither was staged.

## Before format 4

With the table in the manifest, a chain that had not passed format 4 had only stints, which was less than ee4f8228 gave it under format 3: the first machine signed again if it heard only liars and validators that had never met the spare.
To restore that release's fences and hearsay would have meant two mechanisms. The table moved instead.

CometBFT gives `app_hash` no length, and none of the clients of be37683, 5083a1bd and ee4f8228 looks into it (by reading). They do bound a signed header, at 1 KiB and 128 bytes a validator.
A precommit takes at most 111 of those and a fence 13, which `TestACertificateHasRoomForEveryValidatorsFence` holds. `TestAFailBackBesideALiarIsNoticedUnderEveryFormat` failed under formats 1 to 3 before.

Three things meet an earlier release:

- **A key that moved before the upgrade** has no fence. So a memo of an earlier release owes one, and the machine that was left behind finds a mark that is not its own.
  Until that fence is decided, and for one pair of machines in 122, only stints guard such a key. If the operator fails back during the upgrade, the spare never runs this release, so the changelog says to remove `signer/` then.
- **A block on which the earlier release had locked** has no fences, whatever its precommits say. So fences are checked only in a block without a polka, like the draw.
- **The last precommits of format 3** use the same digits for something else, and can give the first new header a fence that nobody asked for. At worst one validator's start counts as a reboot.

## A key that is a quorum by itself

It waited 15 s for its peers, and then signed. A timer must not permit a signature, least of all one that forks the chain alone. It now waits until they answer or its operator names them as gone.
The price is an operator at each start of such a validator while over half of its peers' power is dead. A machine that has never met a peer does not wait, so that such a network can be launched.

# Never signing twice

## The problem

A validator may come back after a power loss, with an empty disk, or from an old copy, and must
never sign twice for one round. On an intact disk it must vote again soon, also when all
restart together. Reading CometBFT's signer showed three gaps. It renames its file without
syncing the directory, so a power loss can undo a signature. It does not know the lock. And the
state machine never asks again for a refused vote, so a gate that refuses can stall a height for ever.

## The files

| Way to save | Time, on a busy machine |
|---|---|
| new file, sync, rename, sync the directory | 3.3 ms |
| overwrite the older of two checksummed copies, sync | 0.6 ms |

It is paid twice a height, on the critical path, so the second won (`durable.Register`). [The odometer](../bugs/consensus/record-written-back.md) has since added a rename and a sync of the directory. A torn copy falls back to the other one, which is right
because its signature had not left. Each file has its value [twice](../bugs/consensus/damaged-record-passes-for-torn.md), so that one which rots later does not pass for torn. The [justification](termination.md) is [saved to both files](../bugs/consensus/lock-without-its-polka.md).

## A gate that refuses nothing

1. **Refuse, and restart consensus when the gate opens.** Slow.
2. **Vote nil while not ready.** This was the first idea, and it is unsafe. In CometBFT a
   quorum of nil prevotes releases every lock. If locked validators prevote nil, a block that
   one node has already decided can be abandoned.
3. **Keep the votes, and sign them in order later.** This is the choice. To the algorithm, a
   vote signed late is a slow message. Nothing is lost by holding nil votes too: if the ready
   validators are a quorum they do not need them, and if not, no height can commit anyway.

Every statement takes that path, ready or not. So the state machine never waits for the key, which can be any `crypto.Signer`.

The queue had a fault that the engine's own tests missed and a test on real processes found.
A vote at the last height of an abstention could never be signed, and stayed at the front until a
later height was decided. If that height needed this validator, the chain halted.

The signer, too, answers where it could refuse. Asked again for a position, it returns what it
signed there. Asked to prevote against its lock, it signs the prevote for the lock. That is what keeps
the lock across a restart, since the state machine starts with none.

## After a start

A node greets every validator, and signs nothing until more than two thirds of the power have **vouched** for their newest certificate. A validator vouches, to
others or to itself, only if its record is whole, it holds the certificate below its last signature, and [the witnesses have had their time](../bugs/consensus/rolled-back-disk.md). An answer also has the latest statement seen
from the greeter's key. Certificates and statements are signed, so a liar can only keep quiet.

If the record is whole the key then votes, once its own wait for witnesses is over. If it is lost, the key abstains through the newest height shown plus two. To vote at h+2 it saw a quorum precommit h+1.
That quorum shares an honest validator with the one that vouched, which therefore holds h. The limit is saved, so a restart does not lift it.

**The first version's proof was off by one.** It let the wiped validator count itself, so the shared validator could be the one that had forgotten. With a traitor and a laggard it
abstained through height 5, having signed through 19, and two honest validators decided differently. Requiring a quorum of *others* is not enough either: two wiped
validators would serve as each other's laggard. Hence vouching.

A fresh genesis needs no special rule, because `init` creates the record. The cost is that nothing else may ever create it.

## Noticing an old record

A record counts as lost once anything shows that it is not the newest.

| Sign | Catches |
|---|---|
| A peer, a certificate, a polka or a relayed vote has a later signature. Peers save what they last saw, every second. | Any rollback, if a witness answers within 15 s. |
| The node's own data has one. | The record rolled back alone. |
| [The odometer](../bugs/consensus/record-written-back.md), a file that is renamed after each save, is ahead of the record or is a copy. | Files that are overwritten in place. |
| The file's inode or time of birth is not the one written in it. The inode alone would not do: ext4 reuses it at once. | A restore by `cp -r`, `tar` or `rsync`, even of every validator together, which once forked a test network. |

The last has a price: a home that is moved to another file system abstains for two heights, and a third that do so at once need a recovery. We prefer that to a fork.

What remains is a disk image rolled back, or a record copied before its first signature, when the later votes reached nobody who answers. New homes must be
copyable, so the last cannot be told from one. Such a validator counts toward the faulty third.

## When a third has lost its records

Then nobody can carry the chain past the abstention. Simply lifting it would be unsafe: the open height may already be decided, by precommits that the keys have forgotten.
`signer.Recover` is the operator's statement that the faulty, the forgetful and those named as gone together hold under two thirds. Every quorum then includes a validator that remembers, so the key asks **all** of them:

1. It bars the rounds up to one past the furthest shown, and round 0 of the next height. It signs a nil precommit in the first odd round beyond, which draws the others there.
2. Once each has voted past the barred rounds, it asks again, and locks on the latest valid block shown.

We considered doing this without an operator whenever everyone answers. But if all disks are empty it would quietly start the chain again from the genesis.

The first design had only step 1, and took its lock there. The [model](../../spec) forked it with one wiped key and one traitor: an answer is not a promise, and a validator could still precommit in
an old round afterwards. It found two more. A key recovered twice prevoted twice in the round that it had jumped to, so the only thing signed there is now a nil precommit
without a time. And a recovery that a certificate overtook ended with no lock, where a late prevote could still release the locks of others.

An attack found a fourth: that nil precommit and a traitor's vote together could draw a whole validator to a round that no quorum had reached, where it signed twice after a wipe of its own. The others now walk there round by round.

Another found a fifth. Others know that nil precommit, the *opening*, by its time of 0, and we had let CometBFT date our votes. It dates a vote just after the block that it holds, even a refused one,
and a block of the year 2554 made the nanoseconds wrap to 0. Honest precommits then hid their round from a recovery, which barred 2 rounds in place of 6, and the chain forked. The model could not see it,
since there an opening is a kind of vote of its own. A flag in the signed bytes would say so openly, but those bytes are CometBFT's, and remote signers read them. So three things now hold, and the first alone
is enough: the signer gives that form to nothing else, whoever asks and whatever a remote key returns; every vote but a precommit for a block has this node's own time; and every conversion of a time saturates.
Looking for more of the kind, we found that an equivocator could spoil the proof against it, by a precommit in a commit whose time wrapped in the same way.

The [simulation](simulation.md#three-in-200000) found four more.

**The sixth came from the fix for the fourth.** Openings no longer drew others to their round, and the same function told a recovery how far to bar. But an opening still counts toward the quorum that ends a round.
A validator walked on with the help of one, was wiped, and barred too few rounds, because the only validator that remembered had nothing but its opening to show. A recovery now counts openings.
An honest one can lie just beyond the 64 rounds that are believed, if a liar has sent it there. So the limit grows by a round for every 10 s that the recovery has waited.
A round that over a third of the power claims [is believed at once](../bugs/consensus/honest-opening-called-a-lie.md#the-wait-itself).
That wait first counted from the node's start, so that twenty minutes spent waiting for another operator let a liar bar 167 rounds for good. Counting from when all had answered once left the same hole, if a height was decided and the wait for an operator came then. It now counts only while the status names the liar.

**The seventh we had known, and only written down.** A liar sends a recovery ahead, and its opening reaches nobody honest. The key is wiped again, resumes lower, and later precommits in that round. No bar can cover a round that nobody knows.

| Option | Against |
|---|---|
| Bar all that a liar could have claimed | Every recovery would cost a walk of over 64 rounds. |
| Leave the time out of every nil precommit | A precommit for a block would still contradict the opening. |
| Make the opening a message of the node key, and no vote | It is the cleanest, and costs no round. But it is a second kind of statement in the inbox, repair and the witnesses. It was not built. |
| **Open only in odd rounds, and at the two heights of a recovery precommit nothing else in any odd round** | Where the key is needed for a quorum, only the even rounds of those heights can decide. |

The last is one rule in the signer, `Record.Reserves`. It is safe for the same reason that any nil precommit is.

**The eighth was a halt.** A wiped validator was shown a certificate that no other honest one held, saved an abstention that rested on it, and lost the certificate in a restart. Its bar was then three heights above the chain,
so its recovery refused for good. The certificate is now saved before the bar, as it is before a signature.

**The ninth kept a validator out.** A traitor helped the chain along and never vouched, and on a slow link no answer was ever about the open height. So neither an abstention nor a recovery could begin.
But on the operator's word, answers from all who are not gone bound the heights just as a vouching quorum does. Once the chain has passed that bound, the key now simply votes again.

**An opening does not wait for execution,** unlike every other vote. It is made at the newest height that any validator has shown, and says nothing about any block or result.
Every other recovery waits for it, so behind that gate one validator whose application is down would hold up the rest, and nothing would be safer.

## Tests

Every test of the engine records all that each key sends, and fails on two statements for one position. Other tests tear the signer's writes at random bytes, and cut the power at
every operation of a save. The simulation does all of this together, from a seed. Real power losses are for `cmd/trial`.

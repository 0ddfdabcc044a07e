# Never signing twice

## The problem

A validator may come back after a power loss, with an empty disk, or from an old copy, and must
never sign twice for one round. On an intact disk it must vote again at once, also when all
restart together. Reading CometBFT's signer showed three gaps. It renames its file without
syncing the directory, so a power loss can undo a signature. It does not know the lock. And the
state machine never asks again for a refused vote, so a gate that refuses can stall a height for ever.

## The file

| Way to save | Time, on a busy machine |
|---|---|
| new file, sync, rename, sync the directory | 3.3 ms |
| overwrite the older of two checksummed pages, sync | 0.6 ms |

It is paid twice a height, on the critical path, so the second won. The directory is synced
when the file is opened. A torn page falls back to the other one, which is right because its
signature had not left. A page that rots later looks like an old copy, and is handled as one.

## A gate that refuses nothing

1. **Refuse, and restart consensus when the gate opens.** Slow, and each restart leaks.
2. **Vote nil while not ready.** This was the first idea, and it is unsafe. In CometBFT a
   quorum of nil prevotes releases every lock. If locked validators prevote nil, a block that
   one node has already decided can be abandoned.
3. **Keep the votes, and sign them in order later.** This is the choice. To the algorithm, a
   vote signed late is a slow message. Nothing is lost by holding nil votes too: if the ready
   validators are a quorum they do not need them, and if not, no height can commit anyway.

Every statement takes that path, ready or not. So the state machine never waits for the key,
which can be any `crypto.Signer`, and it no longer syncs its log a second time for its own vote.

The queue had a fault that the engine's own tests missed and a test on real processes found.
A vote at the last height of an abstention could never be signed, and stayed at the front until a
later height was decided. If that height needed this validator, the chain halted.

The signer, too, answers where it could refuse. Asked again for a position, it returns what it
signed there. Asked to prevote against its lock, it signs the prevote for the lock. So a node
that has lost its log still casts the vote that the quorum may need.

## After a start

A node greets every validator, and signs nothing until more than two thirds of the power,
itself included, have answered. An answer holds the newest certificate, and the latest
statement seen from the greeter's key. Both are signed, so a liar can only keep quiet.

| The file | Then |
|---|---|
| is there, and nothing later is shown | it votes at once, from its record |
| is missing or unreadable | it abstains through the newest certificate's height plus two |
| is there, and a later signature is shown | the same, or through that signature's height if higher |

Why two: to vote at height h+2 the key saw a quorum precommit h+1. They had all decided h, and
one of them is honest and among those who answer. The limit is saved, so a restart does not lift it.

A fresh genesis needs no special rule, because `init` creates the file. The cost is that
nothing else may ever create it, and a missing file is never taken for a new validator.

## What is not covered

- An old copy is noticed only if a peer that answers remembers a later vote, or a recent
  certificate holds one. A vote that reached only nodes outside the answering quorum can be
  signed again. That is the price of voting at once; such a validator counts toward the faulty third.
- If a third of the power has lost its files, the chain stops until operators step in. So does
  a network of one. Only they can know that the keys have not voted.
- The signer keeps the lock but not the locked block. If every validator that holds that block
  also loses its synced log, the height cannot commit.

## Tests

Every test of the engine records all that each key sends, and fails on two statements for one
position. Among them are wiped and restored disks at a stalled height, a crash of everyone
between precommit and decision with intact, torn and missing logs, and random restarts under
loss. Another test tears the signer's writes at random bytes. These stop engines inside one
process and damage files by hand; real power losses are for `cmd/trial`.

# One node, thirteen processes

The signer's record [has since moved out of `data/`](current.md#the-signers-record), and a halt [waits until the applications have saved](../bugs/node/halt-before-save.md). The rest stands.

A validator is a node and twelve applications. That is 1,300 processes for `dev --validators 100`, and any of them may be
killed at any instant. This entry is about who starts them, where they write, and how they end. Figures are from a 32-core
machine that was busy with other work.

## Who starts the applications

| Option | For | Against |
|---|---|---|
| The operator, a unit each | Applications outlive the node, so its restart reloads no state | Thirteen units a validator before anything works |
| Goroutines in the node | No sockets | A crash or a leak in one ends them all, and only Go will do |
| **The node, unless the configuration gives an address** | `start` is all that it takes, and the first option is still there | The node needs a supervisor, of about 200 lines |

The supervisor never gives up, and waits from 50 ms to at most 1 s. The usual backoff, which grows to minutes, protects some shared
service from the one that is crashing. Here there is none, and the application's transactions are waiting.

On an idle network with 1 s blocks, a killed ledger was in use again after 0.93 to 0.95 s (three kills). Little of that is the restart:
an idle node first calls the application, and finds a new process, at the next height. From there it took 0.1 s.

An idle application holds 8 MB of its own and 47 MB that all thirteen share, since they are one program. With `GOMAXPROCS` capped at 4 it runs 9 or 10
threads; the node, uncapped, ran 45. That cap and the node's `GOGC` of 200 are judgements, and neither has been measured under load.

`dev --once` takes 1.8 s with 4 validators. With 100 it took 10.6 s, and 1.9 GB of disk.

## Leaving nothing behind

Cleaning up in a signal handler does nothing about SIGKILL. A pipe that the child watches is portable, but needs the child's
help, which an unmodified application will not give. So each child gets Linux's parent-death signal. That fires when the *thread* that
forked ends, so the supervising goroutine holds its thread for the child's whole life. It does not reach grandchildren, and macOS has nothing like it.

Each child has a process group of its own. Otherwise Ctrl-C would reach the applications and the node together, and every clean stop
would look like twelve crashes.

## One directory that may be lost

Everything that the node can fetch again is under `data/`, and so is the signer's record. Keeping that record beside the keys looks safer, but the
keys are what operators back up, and a restored old record is worse than none: a missing one is noticed for certain, and an old one only if a peer shows a later vote.
The record is created with the key and never by `start`, so an empty directory always means "this key may have voted".

The directory is tied to its genesis by the name of an empty file. A file with the hash in it would need a rule for being found
torn after a power loss.

## The halt height

A node could stop at the halt height and go on serving, which would let a straggler fetch the last blocks. But it would also go on admitting
transactions that nobody will order, and upgrade tools expect an exit. So it serves for 5 s more and exits. A validator that is further behind
than that must wait for the others to come back, and keep its own halt height and old programs until it gets there.

## What went wrong

- **Free ports were not free.** Asking the kernel for port 0 was ruled out from the start: it answers from the range of outgoing connections, and 100 validators open about 20,000
  of those. Probing a random block below that range seemed enough, but it collided within the first few dozen test networks, because a port looks free until its node has
  started, and again whenever that node is down. Whoever laid out a network then held a UDP socket on each of its ports, and [now holds a TCP one](flaky-tests.md).
- **A wiped validator could halt the chain.** The first test on real processes wiped one of four, waited for it to vote again, and killed another. It hung in all six runs that got that far.
  The validator reported that it was voting, yet had signed nothing: a vote for the last height of its abstention, which could never be signed, stood at the head of its queue until the chain
  moved on, and the chain needed the vote behind it. The fault shows only if the quorum needs the validator at the very first height at which it may vote.
- **A test asked too early.** The test of stale reads restarted a node that was behind and expected the refusal "not reached", but got "application unavailable", since the ledger had not started. That
  refusal is right, and proves nothing. The test now waits until the node has its old state at hand, and so could give a stale answer.
- **A dead network looked like a slow one.** The client fails over patiently, so `tx` against nothing would wait 30 s to say "deadline exceeded". After 2 s the command now asks every node for its status,
  and stops if none answers or none has its genesis.

# The executor: a tree of steps, and a node that waits for no application

## The problem

One segment can be wanted four times: by a proposer's notice, by the verification of its proposal, by the
background after the application was left out, and by the commit. Rounds fail, so several rival segments can grow
from one state. An application may be late, dead, replaying or wrong at any of those moments. It must run each
segment once, and never hold up the others.

## Options

1. **One worker an application, with a queue of jobs.** Simple, but a job that hangs blocks the queue, cancelling
   needs a protocol of its own, and "is this already running?" has to be asked in four places.
2. **Cache results by (parent root, input).** This was the first sketch, and it is wrong: a segment in which
   everything is rejected leaves the root unchanged, so two versions share a root, and a commit of one drops the
   descendants of the other.
3. **A tree of steps that mirrors the application's tree of versions.** A step is a task on its parent step. Anyone
   asks for a chain of tasks and gets the steps, started or finished. A commit moves the tree's root and drops the
   rest. Any fault ends the whole session, and the next one starts from what the application says it has.

The third was built. Running ahead, verifying, the background and committing are the same call with different
patience. A test counts that a segment which is sent ahead, left out three times and then settled runs once.

## Decisions inside it

**One application's copy is a package.** As a type inside the executor, its mutex was taken in ten files and it reached into
its parent 30 times, so nobody could say what the lock guarded. `replica` sees the node through four small interfaces, and
its type lists its states, invariants and lock order.

**A live megablock does not pass through catch-up.** It once did, since one function chose between the lanes and a replay. So the
engine's "may I vote?" went through the executor and catch-up back to the engine. `feed` now makes that choice, with the same
rule and times, and the engine passes the newest height in. Falling back only after a timeout would be simpler, but a node that is behind would
pay that timeout at every height. So the feed still starts with the likelier way, and adds the other if that is slow.

**The node's own state needs no result.** Queues follow from extents, and holdings from the transcript. So the node
applies a decided height at once and each application's driver follows at its own pace, from memory or from history.
A slow copy, a restarted process and a node that catches up are then one case.

**Reports are per step, not per sub-block.** A report is (hash of parent root and task, new root, outputs). A chain
of them stands in for any sub-block, so the same reports serve a late verifier, a late proposer, the settling of a
backlog, and the detection of a dispute. They ride on lane batches, and so add no messages.

**A restart withdraws a validator's reports.** Each report carries an epoch that changes with the application's
process. That is the whole of recovery from a dispute: the mended copies come back, their old reports stop
counting, and the deadlock is gone.

**Dissenters count against every result.** Thinking through a third of the power going wrong showed a gap: some
of them differ on the open height and report so, while others already differed on a committed one and report
nothing. Counted as "may yet report", the silent ones would hide the dispute. So a dissenter says that it is one.

**Results are synced before an application hears of the commit.** An application never runs a height again once
that height is durable in it. In a blackout, every validator could otherwise keep the state and lose the receipts.
Receipts themselves do not wait for that sync: the decision is durable already, and the results can be computed again.

**Waiting work is copied out of its batches.** A transaction points into its batch's buffer. An application with 2% of
the traffic that hung for 1,024 heights would keep 50 times its backlog in memory.

**A lane's position is not consensus state.** The first sketch kept each lane's ordered tip in the node's state. A
lying proposer could then name a fork of an honest lane and wedge it for good, unless every batch were signed. A cut
now names runs of batches by digest, and ordering one twice is harmless, because the replay window drops its
transactions. No batch needs a signature, and the state holds nothing about lanes.

**An expired transaction in a cut gets no receipt.** Past its expiry the window has forgotten it, so the node cannot
tell one that never ran from one that applied long ago. A receipt saying "expired" could make a client pay twice.
Only a bundle that was ordered and then waited too long gets one.

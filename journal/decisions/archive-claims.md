# Archives claim what they lack, and no timer calls a backfill done

**Problem.** Marked tests showed four ways to lose old receipts or states. An archive that was away for longer than the retention had a gap for good. `status --wait` ended after a keeper had failed for ten minutes,
and the operator then emptied that keeper's disk. A damaged height was given up after two. And only archives looked below a height that nobody had.

## Claims

| Option | Result |
|---|---|
| The archive waits without limit | [Tried earlier](../bugs/history/archive-skipped-at-a-failure.md). One liar holds it while the validators prune. |
| A lease, as for a snapshot's hold | Any length is too short for some outage. |
| Every listed follower counts as an archive until it says otherwise | It covers an emptied disk, but a follower that was listed and never started would fill every disk. |
| **A claim that only the operator ends,** like a PostgreSQL replication slot | Chosen. A dead archive fills disks, and the alarm names it. |

- History stores only the archives' keys, so a claim that moves costs no write. After a restart each claims everything until it is heard. That is also right for an archive that was restored from a backup meanwhile.
- A claim is made for each validator from that validator's first height. Otherwise a gap that nobody can fill would end all pruning.
- The prototype counted only blocks. An archive whose application has imported a state holds blocks without their results, so results count too, from the validator's oldest whole height on.
- The archive syncs before it claims, since a backfill's writes do not wait for the disk.

## Doubts

A search for older history still ends by its timers, so that other work gets its turn. But if it has not heard a peer in reach out, it raises a doubt, and only a whole pass without one ends that.
The prototype did so only for the top of a gap. The same timer also ended the search for results, for heights below a gap, and the question of where a peer's history resumes.

The first search below a gap followed a peer to 4 places and later ones to 64, because `status --wait` waited only for the first. It now waits for any that hits the limit, so there is one limit.

The prototype let a node that prunes fetch all that lay below a gap as soon as its retention had any room. Beside an archive that is the whole chain, again after each pruning. It now fetches only the heights that the retention covers.

## What is left

- A keeper that is out of reach does not hold `status --wait`, or one dead validator would hold it for good.
- If a validator holds a height that it cannot read, and that the archive can get nowhere else, it prunes nothing above it until the archive has been off its list for a moment.
- A peer that needs over eight minutes for each page supplies nothing, and 256 gaps end the search. Both leave the backfill unfinished.

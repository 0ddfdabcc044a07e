# One list of wants, and inventories that say whom to ask

**Problem.** Five loops fetched or guarded the past: the backfill with its descent, skipped results, damaged heights, holds and claims. Each learned what peers had by asking and failing, so a timer decided that something was gone,
and a `doubt` then recorded that the timer might have been wrong. An archive had a third set of timers, three allowances for each peer, and liars that took turns held it for hours.

**Decision.** History derives its wants from its layout. One request gives a peer's ranges, and carries the hold and the claim. The pure package `plan` joins the two, and one loop runs its jobs.
`descent`, `doubt`, `keepers`, `hold` and `claim` went from `catchup`, and `Gap`, `GapBelow`, `Abandoned` and the mark of results that were sought went from `history`. The stored layout is unchanged.

| Question | Chosen | Other ways, and why not |
|---|---|---|
| Which range is next? | The newest of the peers that have missed least lately | The newest of all lets a liar that lists everything hide a keeper for a day. Taking turns starts a stretch for each peer, and each costs a window of records. |
| A peer hangs | A second job starts beside the first, without that peer | A timer for the job cuts off a slow sole keeper. To set a peer apart once it has failed ends with all honest peers apart. |
| A peer declines a height that it lists | The backfill stays unfinished, and the peer is named | To believe the decline lets one bad sector pass for "nobody has it". An honest peer takes a damaged height off its list, and fetches it again. |
| Results that may be missing | An exact set in memory, whose two ends are stored | Storing the set would change the format, and a restart can check the rest. |
| Too many stretches | Beyond 256, each peer may begin eight | One limit for all let a liar use up a keeper's. |

**An archive has two positions.** Its history jumps once the replay has failed, and only its copies wait below the gap. The wait then costs only reads of new state, so one limit does for all kinds of trouble: 30 minutes without progress.

## What failed on the way

- **Jumping after ten seconds, like any node.** The replay's abandoned requests still filled a slow keeper's link, for 12 to 48 minutes, and the copies gave up meanwhile. An archive's replay again awaits the calls that are open.
- **Asking every peer twice a second** while anything was wanted made the package's tests take over 280 s against 156. A peer is now asked that often only if its last inventory says nothing of a want, or has just been wrong.
- **A failed read was taken for damage,** since that error wraps "not found". A keeper would have taken sound heights off its list during a passing fault.
- **A refused claim failed the whole reply,** so a follower that a validator's history did not list had no inventory of it.

## What is left

- The code did not shrink. The past's part is about as long as before, since the old one had no exact sets. The large cuts that were planned need checkpoints that the chain knows: they would replace the holes and idle runs, and most of `RestoreApplication`.
- Without those checkpoints a copy that stays down still outgrows the retention, and an import can still wait two minutes for a height that its peers have passed, or repeat one that always fails.
- A node that is behind still gets the lanes' new batches until it trails by 16 s, so `live.go` and its two known issues stay.

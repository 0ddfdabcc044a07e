# After an upgrade, a lost application that could not import never came back

**How it showed.** A validator with `snapshots = false`, which had pruned, lost an application's data after an upgrade. `status` said that the application waited for older heights, though nothing was
fetching them, and named no halt height. With the earlier program and `halt_height`, as the handbook says, the backfill had 379 heights to fetch and never fetched one. The node neither voted nor stopped.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** A backfill gives way while the node is behind the tip. A node at or past its halt height applies nothing more, so it is behind for good once the others go on, and it stops only when every application has
saved that height. And the advice in `status` went by where history starts, before it asked whether the program has the rules to run it.

**Fix.** From the halt height on, a backfill no longer gives way to the tip. `status` names the earlier program exactly if the present one lacks the rules. That also ends the advice
to halt at height 18446744073709551615, which a program with all its rules got below a damaged height that no peer had.

**Tests.** `TestABackfillGoesOnAtOrPastTheHaltHeight`, `TestAHaltHeightIsNamedExactlyIfTheProgramLacksRules`.

**Cost.** None. As before, the node does not vote until the earlier program has reached the halt height.

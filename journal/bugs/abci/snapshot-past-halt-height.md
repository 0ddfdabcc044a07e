# A snapshot took a node past its halt height, where the earlier program gave wrong answers

**How it showed.** A validator with `halt_height = 200` was down during the upgrade, and came back with its earlier release after the others had pruned. It took a snapshot at height 515,
and until it exited it answered named queries there by the old rules: 142 where the network said 284.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** The halt height bound the heights that a node applies and an application commits, one by one. It did not bind what skips heights, what is read, or what runs ahead of a commit.

**Fix.**

- A node takes no snapshot of its own state beyond the halt height. If its peers have pruned its next height it is stranded: it halts where it stands, once its applications have saved that height, and the upgraded node takes the snapshot.
  An archive that was away gets out in this way too. A replay that waits 2 s for the node's next height commits what it has, since that height may never come.
- No import by choice passes the halt height.
- An application whose state lies beyond the halt height gets no session, so it runs and answers nothing, however it got there: by an import that was a must, a step over idle heights, or a start with such data.
- Nothing runs on top of the halt height: no dry run, and no announced proposal.

A leap already stopped at the halt height, and the admission of a submission asks no application.

This fix caused two bugs: [a false dissent](backlog-across-an-upgrade.md), and [a node that never halted](../node/halt-waits-for-an-import.md).

**Considered and left.** To forbid an import that is a must as well. The node could then not tell an application that needs the next program from one that waits for a backfill, and would stop too early or never.
The imported state is checked against a certified root, whichever program stores it.

**Tests.** `TestANodeThatCannotReachItsHaltHeightStopsBelowIt`, `TestNoSnapshotTakesANodePastItsHaltHeight`, `TestNoImportByChoiceTakesAnApplicationPastTheHaltHeight`,
`TestAnApplicationBeyondTheHaltHeightIsAskedNothing`, `TestNoDryRunRunsOnTopOfTheHaltHeight`, `TestAReplayCommitsTheLastHeightOfAStrandedNode`.

**Cost.** Once the chain has passed its halt height, a node that is far behind replays all the way there, where a snapshot would have been faster. Dry runs are refused while a node stands at the halt height.

# A distant node beside silent validators gives up each replay for another snapshot

**Open.** It costs availability alone.

**How it showed.** Simulation seed 9415720 fails at 6feae25, as one of 30,000: `go test ./internal/simulation -run Seeds -seeds 9415720 -story`.
A follower on links of 1 s has one honest validator, and three faulty ones that often stay silent. It takes 28 snapshots of the node's state in seven minutes, and never becomes ready.
Its applications are imported at heights that the next snapshot passes.

**The cause.** The snapshots are taken by choice, each after a survey, and not because the peers have pruned.
`surveyDue` allows one when the node is twice as far behind as the last one left it, which assumes that a replay gains from its start.
But a replay runs its heights in order, and one that a silent validator holds waits for the honest one to take it over, which took over 6 s.
A snapshot takes 4 s and leaves the node about 40 heights behind, so it is 80 behind before the replay is under way. The survey then finds the replay too slow,
and `restore` drops all that was fetched ahead. The next round is the same.

The simulation shrinks the window and what counts as too slow. In the product the node must also be over a window behind, which is a minute by default,
and two of the three peers that it surveys must report about 1 GB or more to replay, truly or not.

**The test.** `TestAReplayThatStartsSlowlyIsNotGivenUpForOneSnapshotAfterAnother` shows that cycle in fake time, with a window of 10 heights: eight snapshots in a minute.
With snapshots switched off, the same node arrives.

**The fix to try.** Let the bar double with each snapshot in a row, `s.leftBehind = max(s.Newest()-height, 2*s.leftBehind)`, and reset it at the tip.
Without the reset, that line was tried outside the repository. The test's node then arrived in 20 runs of 20.

**That does not cure the seed.** Its follower then took 4 snapshots, and its applications ran, but it was still never ready, and ended 41 heights behind.
So there is a second cause, for which the seed is the only reproduction. In that run, requests for megablocks still went to the silent validators, and some waited 13 s
for the honest one to be asked. A node is ready only within 3 heights of the tip. Why those validators keep being asked was not traced: begin with `peers.take` and `peers.rescue`.

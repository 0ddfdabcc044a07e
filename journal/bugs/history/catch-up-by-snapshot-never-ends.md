# A distant node beside silent validators gave up each replay for another snapshot

The snapshots were mended first, and the second cause by [the pull scheduler](../../decisions/pull-scheduler.md#two-seeds), with which both seeds pass. The rest of this entry is from before that.

**How it showed.** Simulation seed 9415720 failed at 6feae25, as one of 30,000. A follower on links of 1 s had one honest validator, and three faulty ones that left half of its requests unanswered.
It took 28 snapshots of the node's state in seven minutes, and never became ready. Its applications were imported at heights that the next snapshot passed.

**Found by.** A sweep of the simulation (seed 9415720).

## One snapshot after another

**The cause.** `surveyDue` allowed a snapshot by choice when the node was twice as far behind as the last one had left it, which assumes that a replay gains from its start.
But a replay runs its heights in order, and one that a silent validator held waited over 6 s for the honest one. A snapshot left the node 40 heights behind, so it was 80 behind before the replay was under way.
In the product the node must also be over a window behind, and two of the three peers that it surveys must report about 1 GB to replay, truly or not.

**The fix.** Once a node has given up the replay after a snapshot, it chooses the next only when it is twice as far behind as it then was. It forgets that when it has replayed to the tip.

**The test.** `TestAReplayThatStartsSlowlyIsNotGivenUpForOneSnapshotAfterAnother`.

**The cost.** After two snapshots in a row a node prefers the replay for longer. A snapshot that it must take is not affected.

## Requests keep going to the silent

**The cause.** Nothing remembers a withheld reply. The peer loses its seat, but among eight or fewer every peer has one. It is blamed only after four round trips and two more for each of its
other open calls, while the honest peer takes the request over after four. That ends the call, so the silent peer is the least busy again, and gets the next height.

**The test.** `TestPeersThatWithholdRepliesDelayFewHeightsOfADistantNode` is expected to fail. It has round trips of 0.6 to 2 s, and peers that withhold from an eighth to all of their replies. From 60 to 100% of the heights run late.

**Tried and undone.** A peer that was overtaken after it had held a request for 4 s, and for twice as long as the other took, was passed over for a minute, and for up to eight if it did so again.
On a full link the time counted from its last reply to an earlier request. That left a tenth of the heights late, and the seed passed. But the same silence comes from honest peers, in cases that are more common:

- **An interruption.** After 5 s without replies, the faulty were heard a second sooner than the honest, took their requests over, and so had them all passed over. They then answered in 400 ms, which is never overdue.
  Among seven or ten validators, the returning one had its heights too late to vote for 65 s, and for 16 s without the rule. `TestAnInterruptionDoesNotLeaveAValidatorToTheFaulty` keeps that case.
- **A thin link, with no faulty peer.** One height in 50 had 4 MB, on a link of 2 MB a second that nine peers shared. Such a reply takes over 4 s, and a small one behind it is overtaken, so up to all nine were passed over.
  With round trips of 0.7 s the node reached the tip within five minutes in three runs of six, and in six of six without the rule. Its mean lag was 249 to 590 heights, against 193 to 247.

To apply the rule only at a distance would spare the first case, but not the second. A peer that sends a large reply cannot be told from a silent one until the mesh reports how much of a reply has come.
The rule's own test, `TestOnlyAPeerThatWithholdsAReplyIsShunned`, went with it. With a fixed term, and a peer back after any overtaking, two faulty peers had brought each other back.

## What is left of the seed

It fails still, and did at 3afe6fc, where the follower ended 500 heights behind: `go test ./internal/simulation -run Seeds -seeds 9415720 -story`. Its honest validator also has a thin link. That carries 16.4 kB of history a second, and the chain makes 15 to 16, since certificates are not scaled.
So even with the rule above, three of twelve other orders of events ended behind. In the one that we read, the link carried 10.2 heights a second, and the chain made 10.
No way of fetching from that validator helps there. With twice the rate for history, as a trial, twelve of twelve passed with the rule, and six of six without either change.

Seed 12221732 fails at 89d104b in the same way. A follower on links of 1 s has one honest validator and three that leave requests unanswered for 6 s. It takes no further snapshots, and after three minutes is 63 heights behind.

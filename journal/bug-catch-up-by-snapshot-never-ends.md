# A distant node beside silent validators gave up each replay for another snapshot

**How it showed.** Simulation seed 9415720 failed at 6feae25, as one of 30,000. A follower on links of 1 s had one honest validator, and three faulty ones that left half of its requests unanswered.
It took 28 snapshots of the node's state in seven minutes, and never became ready. Its applications were imported at heights that the next snapshot passed.

## One snapshot after another

**The cause.** `surveyDue` allowed a snapshot by choice when the node was twice as far behind as the last one had left it, which assumes that a replay gains from its start.
But a replay runs its heights in order, and one that a silent validator held waited over 6 s for the honest one. A snapshot left the node 40 heights behind, so it was 80 behind before the replay was under way.
In the product the node must also be over a window behind, and two of the three peers that it surveys must report about 1 GB to replay, truly or not.

**The fix.** Once a node has given up the replay after a snapshot, it chooses the next only when it is twice as far behind as it then was. It forgets that when it has replayed to the tip.

**The test.** `TestAReplayThatStartsSlowlyIsNotGivenUpForOneSnapshotAfterAnother`.

**The cost.** After two snapshots in a row a node prefers the replay for longer. A snapshot that it must take is not affected.

## Requests kept going to the silent

**The cause.** Nothing remembered a withheld reply. The peer lost its seat, but among eight or fewer every peer has one. It was blamed only after four round trips and two more for each of its
other open calls, while the honest peer took the request over after four. That ended the call, so the silent peer was the least busy again, and got the next height.

**The fix.** A peer that is overtaken after it has held a request for 4 s, and for twice as long as the other took, is *shunned* for a minute: it is asked only when the others have 64 calls open, or for what is overdue.
If it does so again within a minute of its return, the term doubles, up to eight minutes. On a full link the time counts from its last reply to an earlier request, so a queue that moves is not mistaken for silence.
A shunned peer that overtakes such a queue is back at once. This is no blame, and changes neither the patience nor who may take a request over.

**The tests.** `TestPeersThatWithholdRepliesDelayFewHeightsOfADistantNode` has round trips of 0.6 to 2 s, and peers that withhold from an eighth to all of their replies. From 60 to 100% of the heights ran late. Now about a tenth do in the first minutes, and a third at worst.
`TestOnlyAPeerThatWithholdsAReplyIsShunned` has the rule's cases.

**The cost.** A silent peer gets another try after each term, which holds the replay up for about five round trips, and 4 s at least. One that behaves for a minute in between can do that every two minutes.
An honest peer that was paused for 4 s is little used for a minute. If that befalls all of them, a faulty one that answers just in time can keep a returning validator from voting for as long.

**Tried in vain.** With a fixed term, and a peer back after any overtaking, two faulty peers brought each other back, and over half of the heights were late.

## What is left of the seed

It passes, but late, because its honest validator also has a thin link. That carries 16.4 kB of history a second, and the chain makes 15 to 16, since certificates are not scaled.
The link is then full, and the follower gains a height a second or none. With twelve other orders of events, three runs still ended behind. In the one that we read, the link carried 10.2 heights a second, and the chain made 10.
No way of fetching from that validator helps there. With twice the rate for history, as a trial, all twelve passed, in at most 148 s. Without these fixes six of six did too, in up to 296 s.

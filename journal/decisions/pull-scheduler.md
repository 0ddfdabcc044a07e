# One pure scheduler chooses whom to ask for history

**Problem.** Each request ran a search of its own over shared standings, with seats, pleas, tardiness, peaks and a second mode for large cuts. That was 1,171 lines which read the clock throughout, and each new scene had added a rule.
Peers that withheld replies still kept a distant node late at 901 to 1,500 heights of 1,500: a withheld call was cancelled once another peer had served the height, so it cost its peer nothing.

**Decision.** `catchup/pull` has the five rules of its package comment, and `catchup/puller.go` makes its calls. A call stays open after another peer has served the piece, and takes up its peer's room.
The replay, the backfill and each application have a scheduler each, so an application that hangs everywhere takes no room from the rest.

The scenes were first moved to `catchup/scenes`, where they see only calls, and passed on the old code. Those with full cuts stay inside the package: from outside, each would need a gigabyte of different batches.

## What failed on the way

A prototype had been told the size of each piece. The node is not, and in the scenes it does not even learn a size afterwards, since only the model of the link has it. That is also how a link looks which other traffic fills.
Of the 14 scenes with rare large heights among 4 and 40 validators:

| Tried | Failed |
|---|---|
| A peer overtakes a holder by delivering twice what that may owe, going by recent replies | 7 |
| The same, without the 16 KiB that had been added to each reply | 8 |
| By delivering two of the largest replies more than the holder | 11 |
| The same, with the credit for spare copies counted in bytes | 11 |
| **The lead must also be 2 MiB, and a peer with an overdue call is asked last and takes no copy** | 0 |

The middle three were guesses about a cause that was not there. Small replies slip through a full link, and were taken for proof that it had room.

- Counting a whole page as delivered in the last round trip let a slow peer take eight stripes at once. Counting only its last part took full cuts at 17 Mbit/s from 12.5 s to 9.9 s.
- With lateness measured against the nearest known peer, eight faulty peers that all took 230 ms were the nearest, and 400 heights of 400 came late. A node whose peers are all far now tries the others once.
- A round that ended while its last call was open never saw all peers decline, so an import did not move on.
- A test with random histories found that a peer with room and one forgotten call kept a round from ending.

## Two seeds

Seeds 9415720 and 12221732 still left a follower behind. In both its one honest validator is 1.2 s away, and three faulty ones withhold replies. A trace of the scheduler showed two causes.

- **A round trip was believed for too long.** The estimate could only double every 30 s, so after a link had gone from 3 ms to 1.2 s, the peer's room stayed at five calls for four minutes.
  It is now the quickest reply of the last 30 s. A full link of our own raises it no faster, since the room is twice what a trip delivers. `TestAPeersRoomGrowsAgainAfterItsLinkHasTurnedSlow`.
- **Silent peers were fed.** Whenever the honest peer was full, a spare call went to one that had answered nothing for minutes. The piece came back only by another spare, and the replay waited for it.
  The faulty ended with 90 open calls each, while the honest link carried 3 to 11 kB a second of its 16. Such a peer now gets a piece only once every other has answered about it, or is silent too.
  `TestAPeerThatHasForgottenItsCallsIsAskedOnlyAfterTheOthers`.

| Version | 9415720: heights behind at the end | 12221732 |
|---|---|---|
| Before | 820 | 840 |
| The first change alone | 173, after two more snapshots | Passes |
| The second alone | Passes | 507 |
| Both | Passes: it replays 11.5 heights a second, and the chain makes 10 | Passes |

Each cell is one run, and a change alters a seed's history. The link of 9415720 has little to spare, so a later history of it may fail without any new bug.

## A silent third among 100

On [100 machines](../runs/heights-in-flight-on-100-machines.md#the-causes) a validator that the quorum needed took 6 s for its last 24 heights, with gaps of 2.1 and 1.5 s, while a third answered no call.
`TestATrailingValidatorIsNotHeldUpByASilentThird` stages that with the whole replay, 20 draws of the faulty in each case. It showed both suspects, one after the other.

1. A request went to a silent peer, and the one spare copy to a second, where it kept its place for 4 s. That needs only two unlucky draws, and 3 of 20 runs had them.
2. That request then counted as slow, which is taken for a full link. So for 4 s more, new heights waited for batches that had never been sent.

The scheduler cannot see bytes that are on their way, but it knows how long the replies took that were first to bring their piece. A full link makes some of those slow, and a silent peer makes none of them so.
A spare now keeps its place for twice the slowest of those, and a call is overdue after as long, within 100 to 250 ms and a round trip. A request counts as slow only by its latest call.

| The longest that the replay waited in all, of 20 runs | Before | After |
|---|---|---|
| A third falls silent | 8,790 ms | 80 |
| It begins to leave half of the requests unanswered | 4,050 | 484 |
| It has always done so, and the node knows no peer yet | 8,620 | 532 |

The two changes were not measured apart, since the second cause needs the first. With rare large heights on a thin link, honest peers now send up to 0.09 more of the bytes, and most of those scenes take up to a tenth longer.
The slowest of them took 77 to 120 s in 13 runs before, and 78 to 184 s after.

That test then failed in 2 of 100 runs, with 1.1 and 1.2 s: three or four holders in a row were silent, and each doubled the patience. On a quick link the first two further holders no longer do, and the worst of 100 runs is 740 ms.
A copy that came sooner also came too soon to show a stall, so the blame for one now goes by the same patience.

More spares at the start had been tried on a model, and left the worst case at 4.4 s: whatever their number, all can go to silent peers.

## A silent third, beside a starved machine

That mend failed on [the next 100 machines](../runs/heights-in-flight-on-100-machines.md), where withholding had a p99 of 14,300 ms. The quorum needed a validator whose host took two thirds of its time.
It lacked 14 heights after a freeze of 2 s, and its replay then stood idle for 3.1 and 2.7 s at two of them. The chain stopped for 9 s, and lost 3 s more in the rounds after.

The rule above takes slow replies for a full link, and a starved machine reads every reply late. So its one spare copy again kept its place for 4 s. The copy also went to whoever had been late least recently, which favours the peers that have not been asked since they fell silent.
The logs do not show the scheduler's calls, so this is an inference. The second gap ended when the feed's head start did, as if the lanes had brought that height, and the scene below has waits of the same length.

1. **A copy goes first to a peer that has served since the holder was asked.**
2. **On a validator that is short of CPU, a spare gives up its place once it is overdue,** and a slow request does not make new heights wait for the lanes. The node knows that from its steps and its signature checks.

`TestAStarvedValidatorIsNotHeldUpByASilentThird` stages it. The table gives how long the replay waited in all for 26 heights: the median and the worst of 100 draws of the faulty, or of 40 in the last row.

| Seconds | Replies are read up to 255 ms late; a third is silent | It answers half | Up to 765 ms late; silent | It answers half |
|---|---|---|---|---|
| Before | 0.37, 4.4 | 0.41, 13.4 | 3.0, 9.5 | 1.6, 10.6 |
| The first change alone | 0.35, 0.8 | 0.37, 4.7 | 2.2, 7.8 | 1.6, 13.9 |
| Both | 0.39, 0.6 | 0.31, 0.7 | 1.2, 3.1 | 1.0, 2.7 |

With no faulty peer the last two columns are 0.6, 0.8. The following were tried on top of the first change, and the figures are those of the third column, with 40 draws.

- **Never to wait for the lanes,** which we first suspected, changed nothing by itself: 2.1, 7.5. The heights that it delays are fetched while the executor is still below them. We kept it for a starved node, since at the tip nothing would hide it.
- **A spare of its own for the lowest piece** gave 1.7, 6.8, and **freeing a spare's place once a later call is served** gave 1.5, 5.2.
- **Keeping the rule that an older search holds its place for longer** gave 1.6, 7.5, since the pieces grow old while they queue for that one place.
- **Not doubling the patience for the first two further holders** gave 1.8, 5.9, presumably because copies of pieces that were only slow took the place.

**Cost.** A validator that is both starved and on a full link may ask for about three more pieces a second, and for batches that are on their way. No scene has both.
A node that does not know itself to be starved still waited 3 to 4 s in about 7 of 2,000 draws, so the test bounds the mean of its 20.

**On machines** the next run, of edc24b40, says little. One validator had not started, so with the withholders over a third of the power was out, and the chain stood once they kept their precommits back.
In the 5 s before that, a starved validator that trailed by 3 s drew level with no gap over 0.7 s.

**The rounds after.** In the run that stalled for the replay, once that validator was level, round 0 of the next height waited about 1.4 s, presumably for the withholders' prevotes. After a height of three rounds no key precommits a block there, so that wait is now skipped: `TestNoPrevoteIsWaitedForInARoundThatTheKeyHasGivenUp`.

**Withholding still stalls.** At df6871da4, with all 100 present, its p99 was 15,900 ms, and one height took 12.8 s. The needed validator was 57 heights behind, and took 4 s to jump and to restore its applications.
It then ran only three verifications in the whole phase, of 2.1 s together, so most of the rest went on rounds' timeouts. It prevoted nil in two rounds, the second time after about 1.2 s of waiting for the locked block's data.
We infer that each nil completed a quorum of prevotes, after which the others waited for the withholders'. Two mends are untried: to fetch a valid block's data without a proposal, and to send no nil while that fetch goes on.

# A review of the tests that changed with the heights in flight

## The question

A fault test's limits, timing, workload and seeds may not be changed to make it pass. A test that is wrong may be replaced only by one as strict, which somebody else checks.
The reader here is a model that wrote none of the changes. It read every change from 82fa9ec9 to 6899a4c78 in the tests that existed then, the harness, the models and `conform`. No workload file had changed.
It ran three of the engine's tests, one of them also with edits. It ran neither the simulation nor Spin, so all other verdicts come from reading. They describe 6899a4c78, and later commits may have mended some.

## Weaker

| Test | Why it is weaker | What would mend it |
|---|---|---|
| `TestSeeds` | The gate ran the ordinary seeds to 5,500, and had run them to 6,000. New ranges do not make up for that, and the rule forbids it. | 6aee11412 has restored the 6,000. |
| `TestNoTermLastsOverTenSeconds` | Its text is unchanged, but a whole term now takes 5.6 s, where it took 16. **It passed with the limit on tenure taken out.** It also takes the first in line for the builder. | Use a delay of 1.5 s, and the builder that the certificate names. With both, the longest term took 9.0 s, and 9.1 s at a delay of 1.3 s. |
| `TestAValidatorThatMissesOneTranscriptGoesOnVoting` | Beside a silent sender it allows two missed heights, and allowed one. The run did miss two. Its heights still take 125 ms, so shorter ones do not explain that. The new bound of 420 ms is fitted to the measured 410, and its author measured 430 for the old code. | Restore the bound, and mend the fetch or list the known issue. |
| The auditor's check of turns | Any of the first five in line, by any of three certificates, may propose in round 0. Nothing checks that those before were passed. Among five validators or fewer, that admits everyone. Later rounds are checked as before. | Have the auditor count passes. |
| `TestAHandoverCostsNoRound`, `TestADeadValidatorThatIsRemovedCostsNobodyAWait`, `TestASilentProposerIsWaitedForOnceATerm` | Their text is unchanged. They look for a wasted turn in a certificate's round, where a passed turn no longer shows. Their limits on time still hold. | Count passed turns, as `passedTurns` does. |
| The planted bug "a validator that vouches while it abstains" | Another bug has taken its place, since fences hide this one. The rule is still in the code, and the simulation no longer shows that it would miss it. | Plant it in a scripted test. |
| `TestAShortLeapIsServedHoweverMuchHasChangedSince` | Its successor accepts a whole range once the later log is too long. The copy still returns, at a higher cost. The old property is gone from the store. | Nothing but a change of the store. |
| `conform`'s flaw "takes any chunk" | It has moved to ranges. No flaw now shows that `checkSnapshots`, which applications without ranges still get, notices one that takes garbage. | Plant it in both. |
| `TestWritesThatNoApplicationCouldMakeAreRefused` | Its writes do not lead to the root, so they are refused whether or not their keys and lengths are checked. It now shows only that none causes a panic. | Give each the root that it leads to. |

These rows have since been mended, in the tests alone:

- `TestNoTermLastsOverTenSeconds` also runs at a delay of 1.5 s, and takes the builder from the certificate. The longest term takes 9 s, and 12 s with the limit on tenure taken out.
- `TestAValidatorThatMissesOneTranscriptGoesOnVoting` allows one missed height again, and the silent sender is a known issue. The old count gave one or two by chance, since it took a verdict 80 ms after the decision for a vote. Such a verdict no longer counts, so the bug shows in every run. Three missed heights, or a pause over 420 ms, still fail.
- The three tests of wasted turns count passed ones too. No bug was planted to try them.
- `TestWritesThatNoApplicationCouldMakeAreRefused` also offers the store's own key, a long key and a long value with the roots that they lead to. It fails with either check taken out. An empty key and a cut entry lead to no root.
- `TestAnApplicationWithoutRangesThatTakesAnyChunkIsFound` plants that flaw for `checkSnapshots`.

The engine's tests in a town and five tests of real processes are pinned at 125 ms, which keeps them as they were. That is the default again, but a council may choose 50 ms, which they do not cover.
Their author reports that at 50 ms one case trails in its commits, and that `TestATraitorsRequestsCannotKeepAValidatorFromCatchingUp` had not finished after five minutes on a crowded machine.

## Changes that follow from the design

| Change | Why the new bound follows |
|---|---|
| A second proposal in round 0 is no double signature. | It is never saved, and an orphaned block must be built again on the new parent. No lock rests on a proposal. The auditor still fails a second on the same parent in one run, and any second prevote. The arena and the cluster exempt all such proposals, which is more than the design needs. The promise is weaker, as below. |
| The lemmas about records skip first statements. | No record holds those. The check for double signatures still covers first prevotes, and three new planted bugs aim at it. |
| `checkAnswer` skips an answer with doubts, and `mayRecoverUnattended` allows the state between two locks. | Such an answer bounds no lost record, which `NO_DOUBTS` tests. The second lock is a new state. `checkRequest` adds the check that a fence would hide. |
| The oracle judges a block on its own parent. | That parent may be undecided. The auditor now also fails a decision on a parent that was not decided. |
| The floods of votes and passes may keep more. | A validator takes messages five heights ahead, where it took one. The bounds on each height's votes are unchanged. The 84 passes, which were 18, are seven heights of three laps of four validators. |
| The roll call's tests count passed turns in place of rounds. | An absent proposer costs no round. The limits on time are the same. |
| `TestTheNextProposerDoesNotWaitForTheIdle` has an interval of 1 ms. | It measures the wait for precommits, which a wait for the slot would hide. Its limit is the same. |
| `awaitTrap` accepts round 0 after a second. | This guards the script, and still fails a trap that is decided at once. The limit of ten seconds is the same. |
| Tests of lost records go by `sitsOutThrough`. | A halted chain gives no fence, so the record alone would let them pass idly. The bounds on heights are the same. |
| Tests of witnesses use a precommit, or round 1. | A first prevote is no witness of a record. |
| The tests of the early build, of `nextSlot` and of abstaining without fences are deleted. | So is their code. The two tests of deputies have moved, with their limits. |
| The leap's tests are tests of ranges. | Forged writes, slow peers and a wrong state end as before, with the same blame. Ranges that come whole replace the leap in parts. |
| The tests of leases and landmarks are deleted, and every logged height is served. | A range needs no lease, and its size is bounded. `TestAFetchOutlastsThePeersLog` replaces a known bug. The node's tests of snapshots now run on a stand-in for the kit's. |
| An import that nobody serves may leave 12 requests, and left one. | A fetch keeps 12 open. Snapshots keep the bound of one. |
| The store's tests import no lower height, and no writes that lead backwards. | The calls for ranges are used only forwards. The reader took its author's word that no node does otherwise. |
| `TestFloodIsRefusedWhileTheLaneIsStuck` sends 68 batches, and sent 20. | A stream's documented room is four times as large. The same surplus of four must be refused. |
| A forgotten key is tested after seven days, and was after three. | Keys now last five. The test of revocation has stricter successors. |
| `greeting.pml` has one vote a height. | That vote needs no quorum before it, so keys can do more. What a recovery signs again at its second height has moved to `ahead.pml`, with `NO_SECOND_LOCK`, and is searched there with three rounds. |
| `stints.pml` keeps all of a peer's fences. | A node sees the last fence at its own tip, so the model is now closer to the code. |

## As strict, or stricter

- `checkJoins` gives its reference bundle a context when the program asks for one. A node does so under format 4, so the check was wrong before. The comparison is unchanged.
- `checkRanges` demands that garbage be refused, where `checkLeaps` demanded only that it be no fault.
- `TestAValidatorReplacesItsKeysWhileAnotherIsDown` stages late keys up to five times, until the node has to open itself again. That repeats no failure: the validator must vote after every attempt, and the test still fails if none reopens it.
- `motionOf` tells two settings apart, as the council does. Some ballots on `max_rows` have become ballots on the interval.
- The fail-back beside a liar and the replay beside 33 small validators are no longer expected to fail. The fail-back's script has changed, and still has a control that must sign twice.
- An equivocation with a far year must now be proven, and a key may enter no round unaided.
- The crash tests of the store, the other planted bugs, and the tests of fences and forged ranges have been ported with their checks.
- The remaining changes add cases, or follow new names and encodings.

## Promises that are weaker

[The promises](../../docs/design/promises.md), [the page on security](../../docs/design/security.md) and the remedies in the known issues said these things, until [grants](../decisions/grants.md) took back the first five.

1. A key may sign two proposals in round 0, and nobody reports that.
2. A remote signer no longer prevents a second prevote in round 0, after a snapshot of memory, a fail-back or a rollback, or on a second machine.
3. The node keys of over a third can halt the chain until operators act, without any consensus key.
4. A first polka, which takes only node keys, stands in for a late copy's result and excuses the checks of deadlines. The design said that each validator verifies the block itself. `TestAFirstPolkaDoesNotStandInForAValidatorsOwnVerdict` has a stand-in for the executor, so it does not show that.
5. A round that fails can cost a round at each of two more heights.
6. If the council sets heights of 50 ms, a validator that returns over very slow links may never vote.

None of the first four breaks safety while under a third of the power is faulty, if a stolen node key counts as faulty.

A second model read the mends of the transcript test, the tenure test and the three tests of passed turns, and found each at least as strict as at 82fa9ec9.

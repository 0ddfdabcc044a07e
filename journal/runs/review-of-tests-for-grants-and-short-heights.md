# A review of the tests that changed with grants and heights of 50 ms

## The question

A fault test's limits, timing, workload and seeds may not be changed to make it pass. A test that is wrong may be replaced only by one as strict, which somebody else checks.
The reader here is a model that wrote none of the changes. It read the changes from e79007be to 95a8702c0 in the tests that existed then, the rigs, the simulation, the Spin models and `trial`'s checks. Of `trial`'s model of the applications it only skimmed what was removed.
It ran the tests for which it gives figures. It ran neither the simulation, the planted bugs, Spin nor real processes, so all other verdicts come from reading. No existing workload and no seed range of the gate had changed.

## A regression that is marked as a known bug

`TestAWithholderIsNoCrowdThoughItSlowsTheNetwork` is new, and is expected to fail. The journal said that this weakness "remains", but the client did not have it before. The same test was copied into earlier commits:

| Commit | p99 at 50 ms | At 125 ms |
|---|---|---|
| e79007be | 1.60 s | 1.38 s |
| The parent of e7cced43e | 1.60 s | |
| e7cced43e, which sends no copies to a slow network | 3.12 s | |
| db6da575a | 3.12 s | 3.12 s |

Its limit is 2 s. The test does not compile in ee4f8228, whose model has no such withholder. The known issue now says that it is a regression. The mark is the only one that was added, and one was removed.

## Tests that run only at 125 ms

No existing test was newly pinned to the old interval. But the engine's rig, its town and its bad days were pinned already, and so are five tests of real processes. Since the default became 50 ms, they no longer test the default.
The reader set the engine's three to 50 ms, and ran 39 of their tests once each. 34 passed, among them all that check the promises of two seconds. These did not:

| Test | At 50 ms |
|---|---|
| `TestAnApplicationWhoseCommitOutlastsAHeightStillTakesBundles`, with commits of 200 ms | **A real failure, in five runs of five.** Six or seven of 41 bundles ran 6.8 s after the last was sent, where the limit is 1 s. In e79007be at 50 ms the bundles were in time, and only the reads were late. |
| `TestAReplayOfEmptyHeightsLetsASlowTransactionFinish`, `TestTheFirstProposerThatIsPresentBuildsDuringTheHeightBelow`, `TestADeputyCannotKeepTermAfterTerm` | Their scripts do not reach the situation that they test. |
| `TestAStalledCopyDelaysNoBystanderWhileTheQuorumNeedsASlowLink` | Its known bug did not show: 1.48 s against a limit of 1.5. |

Another model traced the first. A copy's head stops 2 s ahead of its commit, and skipping begins only 64 heights behind, so no bundle runs in between. To skip sooner passes the test, but leaves holes in reads sooner.
`TestATraitorsRequestsCannotKeepAValidatorFromCatchingUp` is not among the 39. It was stopped after two minutes on a busy machine, and has no verdict at 50 ms.

## Weaker, and restored

| Test | What it no longer caught | Now |
|---|---|---|
| `TestOneSubmissionIsCheckedOnSeveralCores` | It was deleted, and its successor finds every signature wrong. So nothing checked that each part of a split submission gets its own verdicts. | It is back, and passed 100 runs. With the verdicts misplaced, it alone of the package's short tests fails. |
| `TestBlindedProofsOfAbsence` | Its successor asked TypeScript nothing, so nothing showed that this refuses a leaf that is cut elsewhere. | It asks again, and passed 10 runs. |
| `TestHeightsLengthenOnlyWhileManyAreStrainedAndHaveFallenBehind` | Relief could last 100 heights after its cause, and had 50. | It has 50 again, and passed 20 runs. |
| `TestAProposerWaitsForWorkOnlyWhileItHasNone` | Its successors had no batch that comes midway, and so passed with a proposer that sleeps on. | `TestAProposerThatLingersCutsAsSoonAsWorkComes` has that case. It passed 100 runs, and fails with such a proposer. |

## Weaker, and left

| Change | What it no longer catches | What would restore it |
|---|---|---|
| `trial`'s audit waits for a backfill while that moves. | A backfill that gains one height in 20 s. Before, a lookup that was refused for 20 s spoilt the run. A stuck backfill and a lost receipt are still found. | A bound on the whole wait. |
| `trial` lets a validator that has rejoined lack the heights of 250 ms, up to five. | A lag of three to five heights at 50 ms. In time, the bound is what two heights were at 125 ms. | Set `rejoinTime` to two intervals. Whether the workloads then pass is not known. |
| The simulation's operator also acts if every peer of a quorum key has lost its record. | A halt in that case. The oracle was changed after seeds had failed. It follows a new rule against a fork, and is no wider than the listed limit. | Nothing, while that rule stays. |
| Relief needs over a fifth of the power, and needed one validator. | A lone straggler that gets none. The test now demands that. | It is [a decision](../decisions/pace.md). |
| The planted bug "a polka that counts on an orphan" has a scene, with a polka that is forged from honest keys. | Drawn storms no longer find it. The scene still does. | A storm that makes such a polka. |
| The planted bug of the forgotten charter is hunted among other seeds. | The ordinary seeds with turnover need not find it. By its author, 3 of 13 of the new ones do, which the gate checks. | Nothing is needed. |

Two checks take their rule from the product: the arena and the cluster ask `Statement.Competes` what a double signature is. They are stricter than before, and the simulation's auditor has a rule of its own.
The new `TestASlowNetworkThatRefusesNothingStillGetsRoundANodeThatSwallows` had its limit raised from 5 s to 10 before it was committed. By its author, the client took 6.3 s before e7cced43e and takes 7.75, so it would not notice that loss.

## As strict, or stricter

- The tests, planted bugs and Spin variants of quiet heights and of two first polkas went with their code. `grant_test.go`, `grants.pml` and the planted bugs of grants test the same property, that no key makes a second first prevote.
- The auditor counts passes and grants, and allows no second first proposal on one parent even after a restart. Storms steal node keys. Two planted bugs have new scenes.
- `TestOnlyFirstStatementsAreMadeAheadAndNoFurtherThanTheDepth` withholds only precommits, since a prevote ahead now waits for its parent's polka. It demands the same depths.
- The old test of an orphan's polka is now two, and one also allows no second failed round.
- `TestAProposalThatWasMissedIsAskedForBeforeTheHeightIsOverdue` still says who is asked, by the new rule. `TestDeadline` lost a case with its field.
- The test of a lost transcript has lost its mark of a known bug, and passes at 50 ms too.
- `TestAWipedCopyReturnsInLittleMoreThanItsStateDividedByItsLink` keeps its values and its limit. `TestAShortLeapIsServedHoweverMuchHasChangedSince` is back.
- The issuers' scripts follow the rule that a freeze unwinds. `remove` is still shown to be barred, and `unwind` to work.
- The remaining changes add cases, or follow new names.

## Promises that read weaker than in ee4f8228

1. **Progress.** Any start of a validator with over two thirds can need an operator. That now includes a power loss of all while one peer stays off. Before, it went on after 15 s, and could sign twice.
2. **A remote signer** no longer wholly guards a resumed snapshot of memory, which can repeat round 0's proposal or prevote at up to 11 heights.
3. **A key may make two proposals in round 0,** on different parents, and that is not reported. The promises say "never sign twice" without this exception. The signer syncs "each precommit", where it synced each vote.
4. **A late copy** may prevote and precommit a result that a quorum has prevoted, where that quorum had to report it directly.
5. **A member with a scope** has the word of a third's node keys for most values, and no proof. Scopes are new, but this is less than any client had.
6. **Two forks are newly listed as limits:** of a key with over two thirds whose peers lie or forget, and of several keys that fail back together. They were not tried on ee4f8228.
   The second is worded too narrowly in 95a8702c0. It says "while the rest are out of reach", and its finder reports a fork with the rest only half a second late.
7. **Halts.** A validator that has lost its record sits out two more heights, for its fence. So a third that lose theirs "before the first of them votes again" halt the chain, where it was "within two heights".

A starved voter that the quorum needs is still slower than in ee4f8228, as its known issue says.
The promise of a return excepted slow links, for a known issue that is mended and gone. That exception is now removed.

## What became of that list

Another model went through it, by reading. None could be restored safely, so the promises and the changelog now state each.

| | Why it stays |
|---|---|
| 1 | The 15 s were a fork. |
| 2 | A signer would have to see each first prevote, which [rules out votes that are made ahead](../decisions/grants.md#the-options). |
| 3 | One proposal at a height [was built, and let a proposer keep its term](../decisions/grants.md#what-failed). Agreement rests on the prevotes, of which there is one. |
| 4 | ee4f8228 already took a polka for a quorum's reports in later rounds. The first polka for a result still consists of validators that computed it or hold such reports, so the promise is as strong. |
| 5 | A proof would let the member test guesses at others' records. Without a scope it gets proofs, as before. |
| 6 | ee4f8228 has no rule against either. The second is narrower now, and [cannot be ended](../bugs/consensus/quorum-key-forks-after-a-fail-back.md#trying-to-end-it-outright). |
| 7 | The two heights are the fence's, without which a fail-back signs twice beside a wiped peer. |

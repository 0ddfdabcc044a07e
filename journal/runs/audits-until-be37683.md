# Every promise, its verdict at be37683, and the audits until then

This is all that the project and its documents promise, as listed by somebody who wrote none of the code. Some are put more strictly here than in [promises.md](../../docs/design/promises.md), which has the mechanisms and the exact meanings.
All assume that over two thirds of the power follow the protocol.

| Verdict | Means |
|---|---|
| Kept | No run with real processes broke it, under load and faults. That is evidence, and not proof. |
| Known issue | It holds but for the case that is named, which is one of [the open bugs][known]. |
| **Broken** | Such a run broke it. |
| **Not checked**, **Unresolved** | There is no run of this code, or the runs do not settle it. |

The runs are those of an **outside audit**: a program that sees the nodes only from outside, and is not in this repository. It is no independent firm's review. It stages 110 faults on one machine, records what clients send and get back, and recomputes every root from the documents alone.
What it cannot stage is marked \*, and rests on the tests or workloads named, which ran with real processes too. [The runs](#the-runs) are at the end.
The last column says what checks each promise here. The rules are [`trial`'s](../../docs/run/trial.md#checks), a plain name is a workload in [`workloads/audit/`](../../workloads/audit), and the bare audit is `TestAuditOfTheBareAPI`.

## Receipts and history

| Promise | Verdict | Checked by |
|---|---|---|
| Behind every receipt stands a quorum's precommits for its megablock. | Kept | Rule 1, `TestQuorumsCountPower` |
| A receipt is final: no crash makes a node change it or deny it. | Known issue: [two thirds lose their disks][known] | Rule 1, `TestReceiptsSurviveKillingEveryValidator` |
| Receipts stay available through a crash of all, the loss of a third's disks, and the replacement of every disk in turn. | Kept | `flicker`, `TestReplacingEveryDiskInTurnKeepsEveryReceipt` |
| They outlast a blackout of the whole network.\* | Kept | `power`, `TestReceiptsSurviveAPowerLossAtTheMomentThatTheyAreGiven` |
| The genesis and the documented encodings suffice to verify a receipt, a key's value, a megablock or a lapse. | Kept | Rule 1, `TestVectors`, `TestProofsPassTheReferenceVerifier` |
| A node calls only receipts below its `oldest_height` pruned, and an archive none that it once held. | Kept | The bare audit, `TestNoAnswerIsWrongAmongSnapshotsBackfillsAndPruning` |
| A restart does not end a backfill, and `status --wait` waits for it. | Known issues: [it waits only ten minutes for a keeper that fails, and only an archive fetches below a height that nobody has][known]. And [one crowded run missed a limit on time](#the-runs) | `TestPowerLossAtEveryWriteOfABackfill`, `TestReplacingEveryDiskInTurnKeepsEveryReceipt` |
| However long an application is out everywhere, the retention keeps all its receipts. | Kept | `TestAnOutageOfOneApplicationCostsNoReceiptWithinTheRetention` |
| An archive returns with all that it held, even once the validators have pruned past it. | Known issue: [it keeps an ABCI application's earlier states, but does not serve them][known]. It can also [skip heights that it never held][known], if their only keeper fails for ten minutes. | `TestAnArchiveThatWasAwayForLongComesBackWithItsReceipts`, `TestAnArchiveReturnsWithoutAnApplicationWhichLaterRunsAllThatItHolds` |
| Nothing overwrites a key, and an archive is never pruned by mistake. | Kept | `TestNoCommandReplacesAFile`, `TestAnArchiveThatIsRefusedItsStartRunsNoApplication` |

## Transactions and money

| Promise | Verdict | Checked by |
|---|---|---|
| A bundle is all or nothing, at one height, and no read catches it halfway. | Kept | Rules 2 and 3 in `bundles` |
| Each asset's supply is conserved at every height. | Kept | Rule 3 |
| Only an issuer can pay out more than it has taken in.\* | Kept | `TestAThievingApplicationPaysOutOnlyWhatItHolds` |
| The twelve applications do just what [their rules](../../docs/reference/applications.md) say. | Kept | Rule 2, `TestTheModelAgreesWithTheApplications` |
| No result depends on the schedule, a rehearsal or the backlog. | Kept | Rule 2 in `rehearsal`, `TestGuessesFromAnotherStateChangeNoResult` |
| A copy of a transaction gets the first one's receipt. Forged and invalid ones never apply. | Kept | Rule 4, `TestTheSameBytesApplyOnce` |
| A signature counts under one genesis only. | Kept | Rule 4, `TestSubmitRefusals` |
| After a fault, each transaction that was sent during it has one end: a refusal, a lapse or a receipt. | Kept | Rule 4, the bare audit |
| What is pending settles, even past its expiry, and what has lapsed never does. | Kept | `TestPendingOutlivesItsExpiry`, `TestNobodyPaysTwiceAroundAnExpiry` |
| A stream gives each submission exactly one ending, also on a follower. | Kept | The bare audit, `TestStreamAnswersEverything` |
| `BACKLOG` means that the bundle will not apply unless it is sent again. | Known issue: [a node that restarts forgets what it had admitted][known]. Otherwise kept, [unless another node had admitted it](../../docs/design/promises.md#further-promises) | The bare audit, `TestARetryOfAnAdmittedBundleIsNotRefusedAsBacklog` |
| A surge of bundles turns no single away at the door. | Kept | The bare audit |

## Reads

| Promise | Verdict | Checked by |
|---|---|---|
| Honest nodes agree on each height's block and on all its roots. | Kept | Rule 5, `TestEveryHeightIsTheSameEverywhere` |
| Queries and dry runs see exactly the state of their height. | Kept | Rule 2 and the bare audit for queries, `TestReadsAreNeverStale` and `TestDryRunTracesEachLeg` for dry runs |
| No node, in any phase, answers from below `min_height`. | Kept | Rule 5, `TestAReadIsNeverOlderThanASeenHeight` |
| A running node's newest height never falls. | Kept | The bare audit, `TestAnApplicationThatReplaysDoesNotGoBackInTime` |
| The last 60 heights can be read with proof, even after a crash, and on an archive all can. | Known issues: [commits that stay slow skip heights, an archive skips those whose only keeper fails for long, and one that has taken a snapshot refuses an ABCI application's past][known]. Nor do reads reach [below a fresh snapshot](../../docs/design/promises.md#further-promises). | `TestThePastSurvivesACrashOrIsCalledPruned` |
| A pruned read names a later height, gets no other height's answer, and is never a read of the newest state. | Kept, since [a fix](../bugs/api/pruned-named-a-skipped-height.md). That the height is [not always the first that answers][known] is a known issue. | `TestAPrunedQueryNamesAHeightThatAnswers`, `TestAPrunedQueryNamesNoHeightThatTheApplicationHasSkipped`, `TestAQueryAtAPrunedHeightGetsNoVerdictOfAnotherHeight`, `TestTheNewestStateIsNeverCalledPruned` |
| Megablocks are streamed one after another, with none left out. | Kept | `TestMegablocksResumeElsewhere` |
| A follower answers as a validator does, and forwards what it is sent. | Kept | `TestAFollowerServesAndPassesSubmissionsOn` |
| Errors have the codes and advice of [api.md](../../docs/reference/api.md#errors), and only a local fault is `INTERNAL`. | Kept | `TestAFailedReadCallsNoKeptHeightPruned`, `TestSubmitRefusals`, `TestUnknownFieldsAreRefused`, `TestAStoppingNodeGivesItsErrorsACode` |

## Disagreement

| Promise | Verdict | Checked by |
|---|---|---|
| Without a connected quorum the chain stands still. | Kept | `links`, `TestQuorumsCountPower` |
| So it does in a dispute, where no result has a quorum. | Kept, [once the reports show it](../../docs/design/promises.md#4-disagreement-does-not-commit) | `divergence`, `TestNothingCommitsDuringADispute` |
| So it does even if only a small honest minority has another result. | **Broken**: [no rule can keep it](../bugs/consensus/minority-does-not-stop-a-height.md), and it contradicts the next | `TestOneHonestValidatorThatDiffersStopsTheHeight` |
| Such a minority raises its alarm and stays silent across restarts, its result is never served, and the others go on. | Kept, since [a fix](../bugs/execution/dissent-was-lowered.md) | `TestADissenterStaysSilentAcrossItsRestart`, `TestADissenterThatHasNeverSavedTakesNoSnapshot`, `TestMinorityThatDiffersStopsUntilMended` |
| Disputes raise an alarm and end with the repair, and no alarm is false. | Known issues: [a liar or an upgrade can raise a false one, and the replay of an ABCI application or of a quarantined bundle can be refused][known] | `TestNothingCommitsDuringADispute`, `TestOneLiarRaisesNoSplitAlarm` |
| Under `quarantine` a dispute stops only its own application. | Kept | `TestAQuarantinedDisputeLetsAnotherApplicationSettle` |
| Byzantine power of under a third breaks nothing on this page. | Known issue: it can [keep a returning node behind][known] | `traitors`, `returns`, `TestSeeds` |
| Whoever sees an equivocation reports it. | **Unresolved**: [in one run nobody reported a key that ran twice](#the-runs) | `TestEquivocationIsShownToTheOperator` |

## Progress

| Promise | Verdict | Checked by |
|---|---|---|
| Crashes, pauses and partitions cost only time. The chain goes on without a minority, and with all nodes afterwards. | Known issues: [restarts in turn or while a validator is down, and a crash beside an abstention][known] | `power`, `links`, and `flicker` and `returns`, which [have missed a limit](#the-runs) for that |
| An honest quorum whose delays stay within 1.5 s commits. | Kept | `TestAChainStartsWithDelaysUnderThePromisedBound`, `TestHeightsAreDecidedUnderAnyBoundedDelay` |
| So does one with round trips of over 3 s, and a validator can rejoin it. | Kept, [up to 8 s](../../docs/design/security.md#what-is-not-defended) | `TestHeightsAreDecidedUnderAnyBoundedDelay`, `TestTheFirstGreetingOnASlowLinkIsAnswered` |
| An application that hangs everywhere delays only the work that touches it. | Kept | `bundles`, `TestSlowApplicationHoldsUpOnlyItself` |
| The same goes for one that is dead everywhere, and the nodes keep running. | Known issues: [an unused `singles_only` one lets history fill the disk, two snapshots in a row leave a copy waiting for its peers, and some imports wait two minutes][known] | `TestAnApplicationThatIsDeadEverywhereIsShown`, `TestHistoryIsPrunedThroughAnOutageAndTheApplicationsStillComeBack` |
| Slow disks or wrong clocks on a minority cost the majority no time.\* | Kept within the workloads' limit on eight cores, and not on four. [Slow disks add up to 300 ms to the p99](#the-runs). | `workloads/disks.json`, `workloads/clocks.json` |
| A hundred validators carry 30,000 transactions a second, 6% of them bundles, in blocks of a second or less.\* | **Not checked** since [the fixes that cost speed](../../docs/performance.md) | `workloads/steady.json` |
| A stalled chain is plain within 5 s, in the status, `/readyz` and the command, with the votes. | Kept. Without a quorum the phase is `starting`, which [the outside audit](#the-runs) counts as broken, and is a [known issue][known]. | `TestAStalledChainNeverLooksHealthy`, `TestLivenessIsNotReadiness` |

## Coming back

| Promise | Verdict | Checked by |
|---|---|---|
| A validator that has fallen behind rejoins a chain under load. | Kept, though [one crowded run missed a limit on time](#the-runs). Hours at full load were not checked. | `returns`, `workloads/absence.json` |
| It does so over a link with only a few times the chain's rate. | Known issues: [a faulty third can raise that rate, and a snapshot can outlast what the peers keep and hold][known] | `TestAValidatorGainsOnALinkWithLessThanTwiceTheChainsBytes` |
| It does so although all its neighbours drag out their answers. | Kept. With batches withheld too, it was staged only in simulated time. | `TestARealNodeCatchesUpAmongNeighboursThatAnswerEverLater`, `TestNoTimingOfTrueAnswersKeepsANodeBehind` |
| Kills amid a replay, an import or a backfill need no operator, and make no answer wrong. | Kept | `bundles`, `TestAnImportResumesAfterACrashAtEveryChunk`, `TestPowerLossAtEveryWriteOfABackfill` |
| On an old or empty disk, a node is unready and serves nothing that could be stale until it has caught up. | Known issue: [two rolled-back disks beside a laggard][known] | `TestAnOldDiskDoesNotPassForCurrent` |
| Nor does it vote before then. | Known issue: [the same][known] | `TestAValidatorVotesOnlyOnceItHasRunWhatItMissed`, `TestAWipedValidatorDoesNotVouchForItself` |
| What it has replayed is on its disk by its first vote.\* | Kept, since [a fix](../bugs/consensus/vote-before-the-replay-is-synced.md) | `TestAValidatorThatReturnsHasWhatItMissedOnItsDiskBeforeItVotes` |
| A node that wakes from a pause or a partition gives no stale or false answer. | Kept. For the first 5 s its newest state may lag. | `TestANodeThatWakesFromAPauseDoesNotPassForCurrent`, `TestANodeThatWasCutOffMustFindTheNetworkAgain` |
| Within 5 s of losing its quorum, a node stops admitting, and answering for the newest state. | Kept | `TestLinksThatAreDownCutANodeOffAtOnce`, `TestAValidatorBehindAnEverSlowerLinkDoesNotPassForCurrent` |
| A liar that it can still reach does not change that. | Kept | `TestOneLiarCannotKeepACutOffValidatorCurrent` |
| A crash or a wipe needs no operator while the rest are a quorum, and the next wipe may follow the first vote. | Kept | `returns`, `TestAValidatorComesBackFromAnEmptyDisk` |
| Nor do two thirds that are wiped one right after the other. | **Broken**: [no rule can go on safely](../bugs/consensus/halts-that-stay.md) | `TestTheChainGoesOnByItselfAfterHalfHaveForgottenTheOpenHeight` |
| `recover-signer` then restarts the chain, but only on a stopped node whose name was typed. | Known issues: [a stranger at an open signer's port or a lone opening in a far round can delay it, and it halts at a height whose data nobody has][known]. And [one crowded run missed a limit on time](#the-runs). | `TestOperatorsRecoverAChainThatLostAThirdOfItsRecords`, `TestANetworkOfOneIsRecoveredOnlyWhenStoppedAndConfirmed` |
| A height that nobody holds is named, and the chain waits for a copy of it.\* | Kept | `TestTheChainHaltsAtAHeightThatNobodyHasUntilACopyIsSupplied` |
| An application counts as current only once it has caught up. | Kept | The bare audit, `TestARestartedApplicationHasNotCaughtUpBelowTheHeightOfItsNode` |
| One whose data is lost or old is rebuilt from any peer's state or history. | Known issue: [not an ABCI application on a mount point][known] | `TestAnApplicationIsRestoredPastABadPeer`, `TestAnApplicationThatLostItsDataIsReplayedFromAPeersHistory` |
| An ABCI application is given decided blocks only, and may be killed at any time.\* | Kept | `TestSinglesOnlyApplicationRunsNothingEarly`, `TestAnABCIApplicationKeepsItsWordThroughRandomKills` |

## Signing

| Promise | Verdict | Checked by |
|---|---|---|
| Crashes, wipes and copied files never make an honest key sign twice. | Known issues: [a home from before the first start, and `recover-signer` after two thirds have lost their disks][known] | Rule 5, `TestNeverSignsTwice`, `TestABackupThatIsWrittenBackInPlaceIsNoticed` |
| Nor does any other way of restoring a backup, such as a disk's image. | Known issue: [no witness answers within 15 s][known], which [no node can tell](../bugs/consensus/rolled-back-disk.md#what-no-fix-can-reach) from a power loss | `TestARestoredDiskWaitsForAWitnessThatIsAMomentLate` |
| A remote signer gets no two conflicting requests.\* | Kept, except that [a recovery asks in forgotten rounds](../../docs/run/operations.md#a-remote-signer), and is refused. The rolled-back image was not staged with one. | `TestARemoteSignerIsNeverAskedTwiceThroughKillsWipesAndRestores` |

## Clients

| Promise | Verdict | Checked by |
|---|---|---|
| Our client pays once, and shows only true receipts. | Kept | `shipped`, `TestTheClientPaysOnceAndReadsTrulyAmongLiars` |
| It believes no forged reply or refusal, and keeps its token off open links.\* | Kept. The token rests on its unit test. | The same, `TestATokenIsNotSentWhereTheNetworkCanReadIt` |
| The command line remembers its highest height, and reads nothing older from any node. | Kept | `TestACommandReadsNothingOlderThanTheLastOneSaw` |

## Running a node

| Promise | Verdict | Checked by |
|---|---|---|
| Damage to a file is repaired, or stops the node with its reason. Emptying `data/` then cures it. | Kept. That [an archive's damaged application piles up files][known] meanwhile is a known issue. | `TestADamagedFileEndsInARecoveryOrAClearStop` |
| Running out of room is a clear stop, with no loss.\* | Kept | `TestDisksThatFillAtRandomMomentsLoseNothing` |
| `halt_height` is the last height that a node runs before it exits cleanly. | Known issues: [in two cases an ABCI application keeps it from exiting, and in one it exits with 0 although that has not saved][known]. It [exits below that height](../../docs/run/operations.md#upgrading) if its peers have pruned the way there. | `TestHaltHeight` |
| An upgrade causes no false dissent, even on an emptied disk. | Kept, since [a fix](../bugs/abci/backlog-across-an-upgrade.md), on the kit and behind the ABCI adapter. Known issues: [any other application must refuse the earlier program's work itself, and `committed_reads` can raise a false dispute][known]. | `TestNodesComeBackAfterAnUpgrade`, `TestACopyThatMissedTheBacklogOfAnUpgradeGetsNoOtherResult` |
| A node exits only for a cause, cleanly on SIGTERM, and takes its applications with it. | Kept | Rule 6, `TestAHangUpNeverStopsANodeAsIfItWereDone`, `TestApplicationsAreRestartedAndDieWithTheirNode` |
| With members listed, a stranger gets only the two health checks. | Kept. The outside audit tried tokens, and no certificates. | `TestNodesThatServeOnlyMembers`, `TestOnlyMembersAndProbesAreServed` |
| The mesh is closed to strangers, and no request can crash a node. | Kept | `TestAStrangerGetsNothing`, `TestBadRequestsDisturbNothing`, `TestExtremeRequestsEndNoNodeAndNoApplication` |
| Floods and peers cost no more than [bounds.md](../../docs/reference/bounds.md) says.\* | Kept by six floods at once, since [a fix](../bugs/api/sent-replies-pile-up.md), as to memory. On four crowded cores they [held up payments for up to 28 s](../../docs/design/security.md#what-is-not-defended). Kept too by 17 floods of a faulty validator and follower, on every topic. Those of 16 validators at once [held up payments for up to 15 s](../../docs/design/security.md#what-is-not-defended). What a faulty proposer costs was staged mostly without whole nodes, which [found one bound broken](../bugs/history/replay-holds-many-cuts.md), now mended. | `TestMixedFloodsFromManyAddressesStayWithinTheStatedMemory`, `TestFloodsOfAFaultyValidatorAndFollowerStayWithinTheStatedCosts`, and the tests in that table |

## The runs

Most shared a crowded machine.

**Testers who wrote none of the code** attacked `3d80fa9` with real processes and checkers of their own, and then the fixes of what they had found. Their random faults, over some 400,000 transactions, changed no receipt and gave no wrong read.
Their aimed attacks did, where the audit does not look. [A power loss after a move of the data](../bugs/node/moved-data-not-synced.md) lost receipts, and an archive [gave up states](../bugs/history/slow-peer-taken-to-have-pruned.md) that it could have had.
Reads were wrong [past a halt height](../bugs/abci/snapshot-past-halt-height.md), [after an upgrade](../bugs/execution/query-by-later-rules.md), and [after a kill inside an ABCI application's `Commit`](../bugs/abci/abci-half-a-block.md).
Others attacked `3afe6fc`, and again the fixes. Their random faults, over some 200,000 transactions, lost no receipt and gave no wrong value. Their aimed attacks found that an archive could lose part of its past, or
[miss receipts that a peer had](../bugs/history/backfill-ended-at-a-keepers-gap.md), that [the web page](../bugs/api/page-calls-settled-pending.md) and [a follower](../bugs/api/follower-forgot-what-it-admitted.md) gave wrong answers, and several ways for an ABCI application to stay down.
Those are mended, and what is left is among [the known issues][known]. But every tester of a whole area found bugs, as did most testers of the fixes, so expect more in upgrades, archives and the ABCI adapter.

**The outside audit** also plants lies in its own record, to test its rules. It ran at `bf7edb6`, `d96bfe7`, `5412834`, `588815f` and `e708e92`, three times at `60bbee6`, at `3d80fa9`, twice at `ed157da`, at `3afe6fc`, at `b4e09b8` and twice at `6bd1835`.

- All broke the promise about two wipes, and all but the second that about a small minority. No rule can keep those.
- All objected that a node without a quorum is `starting` and refuses reads, where they expected `stalled` and answers. That is [on purpose](../bugs/consensus/stale-node-passes-for-current.md). A copy of the audit that expects it had no such objection at `bf7edb6`, and passed at `5412834`.
- In the second, on four crowded cores, two validators that had been wiped and recovered replayed 3,300 heights, and took some 5 s more than the 45 allowed. They gained all the while, and the chain went on.
  The audit counts that against the three promises that are marked so above. It kept them in the other runs.
- The third missed one of its own 72 lies, which had fallen outside its rule's 60 heights. It and the fourth did not try the promise about a surge, which the fifth kept.
- At `3afe6fc`, on overloaded cores, it left 674 transactions without an end in one network, and none when that network ran alone. It also failed to stage the liar beside a node that is cut off, and kept that promise once a wait was left out of its script.
- At `b4e09b8`, on a machine with a load of 560, it missed 11 of its own 72 lies, ten of them for want of receipts early in its record. It broke no other promise.
- In the second run at `6bd1835` nobody reported a key that ran twice, in one of its two stagings, which the audit counts against the promises on Byzantine power and on equivocation. Both copies noticed each other and [kept abstaining](../decisions/adversaries.md#twins), so no node may have seen two signatures that conflict.
  The record holds no votes, so that is not proven. The three other stagings at that commit were reported.

**The simulation** passed 29,999 of 30,000 new seeds at `6feae25`. In the other [a follower stayed behind](../bugs/history/catch-up-by-snapshot-never-ends.md), for two causes, of which one is still open.
At `081ff3f` two of 25,000 failed, for [early pruning](../bugs/history/compaction-prunes-receipts.md) and [a late alarm](../bugs/execution/alarm-waits-for-every-segment.md). Both are mended, and 40,000 more passed at `e708e92`.
At `d6bc720` 39,999 of 40,000 passed. In seed 10133480 [three copies of an application waited two minutes for a snapshot](../bugs/history/import-waits-for-a-passed-height.md). That is mended, and the seed passes.
20,000 passed at `3d80fa9`, 20,000 at `e70b4ee`, and 29,999 of 30,000 at `6b8f422`. In seed 11301336 a first height took 31.9 s of the 30 allowed, because [a restarted validator waited for its applications beside a polka](../bugs/consensus/slow-return-in-late-rounds.md). That is mended, and the seed passes.
At `89d104b` 29,999 of 30,000 passed. In seed 12221732 [a follower stayed behind](../bugs/history/catch-up-by-snapshot-never-ends.md) beside peers that withheld replies, which is [a known issue][known]. 30,000 more passed at `6bd1835`.

**`disks.json`** allows the others a p99 of 1,000 ms. On four crowded cores it had 1,175 and 1,590 while two disks stalled for 200 ms, and the second run had 1,245 afterwards. A later run passed, with 685, as had one at `bf7edb6`.
**`clocks.json`**, on those four cores, missed the same limit in the two phases that also kill a third. So did a control with right clocks.
On eight cores, at `588815f`, both passed. With wrong clocks the others' p99 was 505 to 615 ms, against 585 when calm. With slow disks it was 705 for stalls of 50 ms, 795 for 200 ms and 530 to 575 for longer ones, against 496.
The median rose from 380 to 406 ms at most. We have not traced that cost. A validator that is only somewhat slow is probably still waited for when it proposes.

**`flicker`** and **`returns`** allow 15 s between receipts. `returns` had 21.6 s at `ba84166`, and 8.5 to 9.9 s in the four runs since [its fix](../bugs/consensus/witness-missed-during-a-start.md#the-runs), which have no verdict because the generator fell behind.
Nor has one on eight cores at `caeff31`, with 8.4 s. On thirteen it passed, with 3.9.
`flicker` misses that limit in some runs: it has had 15.3 and 21.5 s, and since that fix 19.4 and 8.3 on six cores, and 7.6 on thirteen. Its logs point to [a known issue][known]: a validator that has restarted [waits for those that are down, or still opening](../bugs/consensus/rolled-back-disk.md).

## The first audits

No run gave a wrong answer, lost a receipt or split a bundle. [Some](#runs-that-did-not-pass) missed a limit on time.
These runs are older than [the journal's bugs](../README.md) and their fixes. Some of those bugs broke a promise, and these runs did not show them. The [known issues](../../docs/known-issues.md) lists those that are still open, and [the section above](#the-runs) the later runs, in some of which `flicker`, `returns`, `disks` and `clocks` missed limits.
Most workloads have hot keys, failing bundles, races, duplicates, invalid requests, and reads up to 20 heights back. A power loss is an ext4 image that is shut down without flushing.
Each below ran once at `7e0e34d` (`traitors31` at `98dd8ec`), on eight-core virtual machines: seven validators on one, or more spread over several. **All passed but `divergence`, which [has no verdict](#runs-that-did-not-pass).** That last passed at `c098231`.

| Workload | Requests/s | Faults | Checked: transactions, reads |
|---|---|---|---|
| `power` | 1,000 | Power loss of each third in turn, of all, and again during recovery; a restart without a third | 125,619, 52,456 |
| `links` | 1,000 | One-way and flapping partitions, pauses, power loss during a split; unequal powers | 109,616, 49,044 |
| `bundles` | 1,000 | Applications killed and paused with 40% bundles; a blackout with a backlog; wipes, also during recovery | 116,688, 54,456 |
| `divergence` | 1,000 | Wrong results on a minority that also crashes, on over a third, and on all | 135,625, 46,340 |
| `traitors` | 700 | Four Byzantine modes, while honest validators crash, pause or are wiped | 94,966, 53,127 |
| `flicker` | 1,000 | 24 power losses at random instants, 12 of them of all; some on slow disks, and some with the loss of a third's disks | 173,090, 56,715 |
| `rivals` | 1,000 | Accepted megablocks that lose, with 50% bundles: equivocation amid brief partitions, killed applications, wrong results and blackouts; slow links and wrong clocks | 169,044, 56,833 |
| `shipped` | 1,000, and 5,000 in a surge | The client's own routing, amid forged proposals, a liar and a wipe; a paused region and a blackout while the door refuses bundles | 151,534, 48,976 |
| `rehearsal` | 6,000 | 10 validators and 75% bundles: traitors, killed applications, wrong results and a blackout | 713,261, 60,867 |
| `returns` | 5,000 | 10 validators, which come back among traitors, and by thirds in quick succession | 675,645, 76,556 |
| `traitors31` | 10,000 | 31 validators: traitors, power loss, wipes and a dispute | 1,563,363, 161,878 |
| `clocks` | 2,000 | Two clocks that are minutes or hours off | 249,978, 52,480 |
| `disks` | 2,000 | Two disks that stall, from 50 ms at a time to for good | 290,230, 52,597 |

**The bare audit** has four validators and an archive. It stages a surge of bundles, paused, killed and wiped nodes, 30 kills of applications, an application that is down
everywhere for twice the retention, and an archive that is away until its next height is pruned. It passed at `7e0e34d`, with 96,050 transactions, 191,635 queries, 149,170 statuses and 325,286 lookups.
Each run also plants 17 lies in its own record, and fails unless its rules notice every one. With four earlier bugs put back into the node, it caught all four.

**Diaries.** Some tests in `e2e` keep real nodes under the load of 60 payers and a reader at each node, and judge every receipt and read afterwards. They stage what no workload does: remote signers, power losses at the moment
of a receipt or a vote, disks that fill, and endpoints that lie. `-rounds N` repeats their faults. `-long` adds a height that nobody has, late neighbours, and mixed floods from a thousand addresses.
One of them restarts three validators of four after a power loss while the fourth stays down. The phase `survivors` of `power` no longer shows that, since it ends as their wait for a witness does.

### Runs that did not pass

No workload's limits, timing or seed were changed.

| Commit | Runs | What happened |
|---|---|---|
| `e291f94` | `flicker`, `rivals` | At a load average near 290, `flicker` had a p99 of 4,020 ms in `after`, against a limit of 4,000. `rivals` had no verdict: its generator fell behind. Both passed at a load of 60. |
| `e291f94` | `divergence`, `traitors`, `power`, `bundles` | Other work filled the disk. Nodes stopped and said why, which fails rule 6. No other rule broke. A second run of the first two was interrupted. |
| `1a03475` | `flicker`, `shipped` | On 8 cores the generator fell behind, so neither has a verdict. `flicker` also **went 20.2 s without a receipt, against a limit of 15**, while all lost power every 5 s. Heights still committed. Applications saved nothing between two blackouts, and had ever more to replay. That is [mended](../decisions/store.md#saving). |
| `1a03475`, `398472e` | `rivals`, `traitors` | One could not build the program with a wrong clock, and the other found a port in use. Neither started. |
| `98dd8ec` | `disks` | **The others' p99 was 1,550 ms, against a limit of 1,000.** A validator that was waiting to save a height answered the roll call as present. [The journal](../decisions/disks-and-clocks.md#slow-disks-again) has the fix, and three shorter runs that failed. |
| `7e0e34d` | `divergence` | No verdict: the generator sent 2% of one phase's requests late, where 1% is allowed. The nodes were clearing the dispute's 20,000 waiting requests, and the host took up to 21% of the machine's CPU time. The whole record was checked, and broke no rule or limit. It was not run again. |

The first bare audit found a wiped node's applications called current at height 0, since mended.
Early on, overloaded, `flicker` once missed `after`'s p99 and once halted with six of seven signers' records lost. Those logs are gone. It wipes a third every 13 s.
If the last third has not yet caught up and sat out two heights, [operators must act](../../docs/run/operations.md#a-third-has-lost-its-records). A run with ever closer wipes halted so at a gap of 4.5 s.

### What the audit cannot see

Of nine [bugs planted in the node](../decisions/checker.md#bugs-inside-the-node), these workloads failed on seven, could not finish their audit with one, and **passed with one**:
a vote that does not wait for the sync of its data. The lanes sync that log so often anyway that no power loss fell in the gap. The
simulation catches it (`go test ./internal/simulation -run PlantedBugs`). `slow_disk` does not widen the gap, since freezing a file system flushes it.

The checker counts a validator as honest only if it never diverges, and in `divergence` all do. That run checks receipts, clients' reads and roots, but has no probes, and
passes although a validator cannot be audited. `rivals` has wrong results with all the checks in force.

The bare audit has two toy applications, no liars and no power loss. It verifies the chain, and compares each answer with that; it does not verify each answer's own proof.
Its retention is an age, never bytes, and its lanes never fill.

`power31` and `outside31` last ran, and passed, at `ff09a46` or `1902453`, before the engine, lanes and scheduler changed.
No run has members or floods a node with reads. Those, the API's other limits, the costs in [security.md](../../docs/design/security.md), the scheduler's fairness, the client's timings, upgrades, ABCI, remote signers and `recover-signer` rest on their own tests.

No workload has a peer that serves history truly but late, or a thin link. Beside one diary and [an outside audit](#the-runs), those rest on tests in simulated time, with a model of the link: `TestNoTimingOfTrueAnswersKeepsANodeBehind`,
`TestAValidatorOnAFullLinkDoesNotFetchTheBatchesThatAreOnTheirWay` and `TestAnImportArrivesOverASlowOrThinLink`. [security.md](../../docs/design/security.md#what-is-not-defended) says what link a returning node needs.
The audit did not try a disk that lies about a sync, a third or more of the power turning Byzantine, or runs of more than a few minutes.
Full and damaged disks were [tried apart from it](../decisions/disks-and-clocks.md).

[known]: ../../docs/known-issues.md

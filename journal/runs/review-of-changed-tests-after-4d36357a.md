# A review of the tests that changed after 4d36357a

A model that wrote none of the changes read what they did to existing tests, fixtures, harnesses, models and documents, up to 45daf642. It ran only the tests that it changed itself.

No workload, seed or time limit has changed, and no existing test has gained a mark of a known bug. The applications' scripts had stopped checking some results of rules 3 and 4, which networks still run and replay. Those checks are back, and pass.

## Tests whose demands changed

| Test | Change | Verdict |
|---|---|---|
| `TestNoLateCallReachesALaterObject` | A stranger's late call is `not_found`, and no longer `changed`. | It had left rules 4 out. **Restored:** it runs under both. |
| `TestAVeryLatePaymentForALapsedInvoiceReachesNoNewOne` | The same | **Restored** likewise |
| `apps/testdata/issuers.txt` | The release comes before the freeze, the barred loan is larger, and the seizure names the payer. | Right for rules 5. **Restored:** `TestIssuersKeepTheirResultsFromBeforeRules5` plays the earlier script under the earlier rules. |
| `apps/testdata/creation.txt` | An emptied pool's record ends in 1. | As exact. **Restored** by the same test. |
| `apps/testdata/founding.txt`, `TestProvidersToTheMostPoolsCanBeFrozen` | The same | As exact |
| `apps/version_test.go`, `versions.txt` | Twelve new digests, and a test for rules 4 | Stricter. No earlier digest has changed. |
| `TestTheLedgerAndEscrowHoldABond` | Its escrow starts with 1 USD, so that serial numbers count up. | As exact, with one more case |
| `TestWhoReadsEverything` | `TestOnlyAnAuditorReadsEverything` replaces it. | Stricter. It has the same cases and one more, on a genesis from before scopes. The one answer that differs was the leak. |
| `TestTheBooksEqualAModelAcrossAnInstallAnUpgradeMovesAndAFailover` | Without proven decimals, a statement is reconciled in the smallest unit. | As strict. It demands the exact amount and its label, so unproven decimals still fail it. |
| `TestANetworkRollsToALaterReleaseUnderLoad` | It has lost the flag `-roll-from`, which nothing set. | Its phases and its limit of 1 s are the same. `TestANetworkOfTheLastReleaseRollsToThisOne` rolls from the real release under that limit, but at a fixed 100 payments a second. |
| `TestNoClientSendsTimesThatFormat2CannotKeep` | TypeScript throws `Unsettled`, with the earlier error as its cause. | As strict. Nothing may be sent. |
| `TestALapseOfABCIBytesIsNoNever` | Its error has the new field `Outlook`. | The same statuses |
| `tools.mjs`, an Ethereum key signs a bundle | A repeat returns the first outcome. | As strict. Another bundle with that nonce must fail as the repeat did, and the balance still shows one payment. |
| `TestASnapshotOfAnApplicationSkipsNoResultsThatOnlyAReplayCanBring` | It kills the validators, and not only their ledgers. | The same verdict and limits, and it fails unless the case is staged. The earlier fault no longer loses results, as `TestResultsOutliveAnApplicationThatFailsEverywhereBetweenTheVotesAndTheDecision` shows in one process. |
| `TestAnArchiveKeepsItsHeightsIfItsStateIsLostOrOld` | It removes the note of the loss before it imports. | The same checks. `TestAnArchiveThatHasLostItsStateSkipsNoHeightsUnasked` covers the refusal. |
| `TestTheStatusNamesDamagedHeightsThatNoPeerHas` | The status must name 90 heights, and not 1. | Stricter |
| `FuzzChunk` | A plan may have 2^20 more chunks. | **A wider bound,** by exactly the new kind of chunk. It follows the format. |
| `TestALongReplyIsNotGivenUpWhileItsPagesArrive`, `TestAPeerSendsFewLongRepliesAtOnce` | They pass the derived bound on a reply. | The same verdicts |
| `TestAnAmendmentThatIsIgnoredIsFound` | The made-up rules are 6, since 5 now exist. | As strict |
| `TestTheReadmeListsExactlyTheIssuesOfMoneyOrSafety` | Four whole sections count. | Stricter |
| `TestTheOperatorsHandbook` | Its backup is of linked keys and `MOUNT`, and follows the stop. | Stricter in what it restores. It no longer backs up beside a running node. |
| `TestKeysOfEveryKindSendAndSealAndNoByteCanChange`, `TestAPasskeySignsOnlyForAVerifiedUser` | They cover bound passkeys too. | Stricter |
| `TestAPasskeyPaysAndSealsInABrowser` | Its steps are in a function. | The same demand, now of a bound passkey |
| `TestTheCommandEncodesASolidityFunction`, `TestAReviewOfAnInstallAsksForItsSchema`, `TestAnOperatorWhoAsksToSendNothingCastsNoVote` | More cases | Stricter |
| `TestACallThatWalksAListGuessesOnlyOnce`, itself added after 4d36357a | `TestACallWhoseReadsDependOnEachOtherRunsSeldomAndStillGuesses` replaces it, since a call now guesses again. | **Looser in one way:** it allows 5 runs in place of exactly 2. It also has 300 more reads, and a new bound on round trips. |
| `TestAGatewayNeedsOnlyItsInstanceInItsScope`, `TestWhatABatchHasKeptSurvivesAPowerLossAfterItsAnswer`, `TestAValidatorVotesUntilItHasAnOperator`, `TestASilentApplicationKeepsNoOtherFromItsRules`, `TestARestartAfterAFailedSyncReleasesNoSignatureThatIsOnlyInTheCache` | Only their set-up | The same |

## Fixtures, harnesses and models

| What | Change | Verdict |
|---|---|---|
| `stocksigner`, `guardedRemote`, `vault` | They have tmkms's guard too. | Stricter. Only the node of 4d36357a gets the lenient one. |
| The simulation's `laterFormatOf` | A world of format 2 still goes to 4. One that was born with 4 is now born with 5. | The same seeds and checks. **No world is born with 4, or goes from 4 to 5.** Only the rolling test on real processes does that. |
| The simulation's operator | It asks only a running node for its status. | No verdict changes. |
| The models of `trial` and of the audit | They have rules 5. | They keep the earlier results under the earlier rules. |
| `trial`'s `maxReplyBytes` | 40 cuts in place of 16 | It bounds what the checker can read, and no verdict. |
| The protocol's codec test | It draws the new field. | Stricter |
| The gateway's `newRig` | One wallet has coins. | No demand changes. |
| `apitest`, `witness.ts`, `Samples.sol`, `foundWith`, `buildRelease`, the engine's arena, and the fixtures of `execute` and `activity` | Additions for new tests | Their defaults are the same. |

## Documents

In [the promises](../../docs/design/promises.md), three rows have other links, and one calls some fail-backs an open bug and no longer a limit. None is weaker. Elsewhere, these say less or ask more than before:

- [The bounds](../../docs/reference/bounds.md) are larger. A reply to `Execute` may have 336 MiB in place of 128, a reply to a node that catches up 872 in place of 128, and a page of a megablock 1,200 in place of 256. The earlier ones [refused results that the rules admit](../bugs/execution/results-too-large-to-run-or-fetch.md).
- [Security](../../docs/design/security.md) says that liars with over a third can push the time ahead for good, in place of 30 s a height. The known issues said so already.
- An application must answer `Info` within 20 s.
- A signer's port off loopback needs `signer.hosts`, and a member of an old network needs `auditor = true` to read everything.
- Gateways that share a key can run a bundle that one of them has reported as rejected.

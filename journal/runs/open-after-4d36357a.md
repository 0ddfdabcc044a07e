# What stays open of the bugs that were found at 4d36357a

Models found these bugs by testing and reading, and a model compiled this table from the journal and the marked tests. [The known issues](../../docs/known-issues.md) describe those that stay, without the IDs.
Of 276 IDs, 108 are mended, 28 partly mended and 116 open. Another 22 are limits, and two did not show. Some bugs have two IDs.
"Mended" is the word of its journal entry, and may need format 5 or an application's new rules. A marked test is expected to fail. The K numbers are not those of earlier entries.

| ID | State | Journal | Marked test |
|---|---|---|---|
| pay-1 | mended | [far-deadline-stopped-readers](../bugs/command/far-deadline-stopped-readers.md) | |
| pay-2 | mended | [a-liar-spoke-for-pruned-heights](../bugs/client/a-liar-spoke-for-pruned-heights.md) | |
| pay-3 | mended | [stranger-wrote-into-an-index](../bugs/command/stranger-wrote-into-an-index.md) | |
| pay-4 | mended | [watch-did-not-raise-the-floor](../bugs/command/watch-did-not-raise-the-floor.md) | |
| pay-5 | mended | [a-slow-signer-held-up-all](../bugs/client/a-slow-signer-held-up-all.md) | |
| pay-6 | mended | [a-cancelled-submit-said-never](../bugs/client/a-cancelled-submit-said-never.md), [send-said-that-nothing-was-under-way](../bugs/client/send-said-that-nothing-was-under-way.md) | |
| pay-7 | mended | [a-cancelled-submit-said-never](../bugs/client/a-cancelled-submit-said-never.md), [send-said-that-nothing-was-under-way](../bugs/client/send-said-that-nothing-was-under-way.md) | |
| pay-8 | mended | [index-of-accounts-and-void-heights](../bugs/command/index-of-accounts-and-void-heights.md) | |
| pay-9 | mended | [a-liar-spoke-for-pruned-heights](../bugs/client/a-liar-spoke-for-pruned-heights.md) | |
| pay-10 | mended | [a-liar-spoke-for-pruned-heights](../bugs/client/a-liar-spoke-for-pruned-heights.md) | |
| pay-11 | mended | [index-of-accounts-and-void-heights](../bugs/command/index-of-accounts-and-void-heights.md) | |
| pay-12 | mended | [amend-dropped-its-idempotency-key](../bugs/command/amend-dropped-its-idempotency-key.md) | |
| pay-13 | mended | [a-round-trip-for-each-old-height](../bugs/client/a-round-trip-for-each-old-height.md) | |
| pay-14 | mended | [a-goaway-crashed-node](../bugs/client/a-goaway-crashed-node.md) | |
| evm-1 | mended | [odd-legs-ended-every-gateway](../bugs/evm/odd-legs-ended-every-gateway.md) | |
| evm-2 | mended | [a-call-named-the-next-block](../bugs/evm/a-call-named-the-next-block.md) | |
| evm-3 | mended | [a-transaction-waited-behind-no-gap](../bugs/evm/a-transaction-waited-behind-no-gap.md) | |
| evm-4 | mended | [a-subscriber-lost-its-logs-in-silence](../bugs/evm/a-subscriber-lost-its-logs-in-silence.md) | |
| evm-5 | mended | [a-transaction-waited-behind-no-gap](../bugs/evm/a-transaction-waited-behind-no-gap.md) | |
| evm-6 | mended | [tips-could-never-be-spent](../bugs/evm/tips-could-never-be-spent.md) | |
| evm-7 | partly mended | [a-dropped-transaction-paid](../bugs/evm/a-dropped-transaction-paid.md) | `TestEthersCatchesADropThatComesWhileItWaits` |
| evm-8 | mended | [a-scoped-gateway-relayed-no-bundle](../bugs/evm/a-scoped-gateway-relayed-no-bundle.md) | |
| evm-9 | mended | [a-paid-bundle-was-not-sent](../bugs/evm/a-paid-bundle-was-not-sent.md), [a-second-gateway-called-a-bundle-rejected](../bugs/evm/a-second-gateway-called-a-bundle-rejected.md) | |
| evm-10 | mended | [padding-starved-an-inner-call](../bugs/evm/padding-starved-an-inner-call.md) | |
| evm-11 | mended | [a-dropped-transaction-paid](../bugs/evm/a-dropped-transaction-paid.md) | |
| evm-12 | mended | [send-ran-in-a-bundle](../bugs/evm/send-ran-in-a-bundle.md) | |
| evm-13 | mended | [an-idle-gateway-lost-minutes](../bugs/evm/an-idle-gateway-lost-minutes.md) | |
| evm-14 | mended | [a-lone-node-left-entries-out](../bugs/evm/a-lone-node-left-entries-out.md) | |
| evm-15 | mended | [answers-took-gigabytes](../bugs/evm/answers-took-gigabytes.md) | |
| evm-16 | mended | [odd-legs-ended-every-gateway](../bugs/evm/odd-legs-ended-every-gateway.md) | |
| money-1 | mended | [a-stranger-set-the-first-price](../bugs/applications/a-stranger-set-the-first-price.md) | |
| money-2 | mended | [two-members-could-not-trade](../bugs/client/two-members-could-not-trade.md) | |
| money-3 | partly mended | [orders-that-bound-too-little-or-too-much](../bugs/applications/orders-that-bound-too-little-or-too-much.md) | `TestAnotherIssuerCannotUseUpTheRoomForAFreeze` |
| money-4 | mended | [orders-that-bound-too-little-or-too-much](../bugs/applications/orders-that-bound-too-little-or-too-much.md) | |
| money-5 | mended | [added-numbers-counted-as-growth](../bugs/kit/added-numbers-counted-as-growth.md) | |
| money-6 | mended | [an-index-page-showed-rivals-holdings](../bugs/api/an-index-page-showed-rivals-holdings.md) | |
| money-7 | mended | [orders-that-bound-too-little-or-too-much](../bugs/applications/orders-that-bound-too-little-or-too-much.md) | |
| money-8 | mended | [orders-that-bound-too-little-or-too-much](../bugs/applications/orders-that-bound-too-little-or-too-much.md) | |
| money-9 | mended | [a-dead-application-stopped-every-order](../bugs/client/a-dead-application-stopped-every-order.md), [an-order-skipped-an-application-in-silence](../bugs/client/an-order-skipped-an-application-in-silence.md) | |
| money-10 | mended | [one-issuer-locked-lending](../bugs/applications/one-issuer-locked-lending.md) | |
| money-11 | mended | [lost-line-made-an-auditor](../bugs/node/lost-line-made-an-auditor.md) | |
| ops-1 | mended | [followers-of-chosen-applications-starved-those-below](../bugs/history/followers-of-chosen-applications-starved-those-below.md) | |
| ops-2 | mended | [earlier-heights-were-indexed-only-once](../bugs/history/earlier-heights-were-indexed-only-once.md) | |
| ops-3 | mended | [a-new-block-interval-cut-the-reach-of-reads](../bugs/kit/a-new-block-interval-cut-the-reach-of-reads.md) | |
| ops-4 | mended | [a-follower-dissented-over-an-omitted-application](../bugs/execution/a-follower-dissented-over-an-omitted-application.md) | |
| ops-5 | mended | [lost-line-made-an-auditor](../bugs/node/lost-line-made-an-auditor.md) | |
| ops-6 | mended | [the-log-of-rows-ate-the-retention](../bugs/history/the-log-of-rows-ate-the-retention.md) | |
| ops-7 | mended | [an-archive-gave-up-past-states-without-a-word](../bugs/kit/an-archive-gave-up-past-states-without-a-word.md) | |
| outside-1 | mended | [grant-halts-tmkms](../bugs/consensus/grant-halts-tmkms.md) | |
| outside-2 | mended | [far-deadline-stopped-readers](../bugs/command/far-deadline-stopped-readers.md) | |
| outside-3 | mended | [a-slow-signer-could-never-pay](../bugs/client/a-slow-signer-could-never-pay.md) | |
| outside-4 | partly mended | [a-subdomain-spent-with-a-passkey](../bugs/client/a-subdomain-spent-with-a-passkey.md) | `TestAPasskeyOfTheFirstFormSignsOnlyAtItsOrigin` |
| outside-5 | mended | [a-subdomain-spent-with-a-passkey](../bugs/client/a-subdomain-spent-with-a-passkey.md) | |
| outside-6 | mended | [watches-took-a-pages-connections](../bugs/client/watches-took-a-pages-connections.md) | |
| outside-7 | mended | [a-slow-signer-held-up-all](../bugs/client/a-slow-signer-held-up-all.md) | |
| outside-8 | mended | [misspelt-name-left-tables-shared](../bugs/node/misspelt-name-left-tables-shared.md) | |
| outside-9 | mended | [a-module-could-not-sign-a-long-transaction](../bugs/client/a-module-could-not-sign-a-long-transaction.md), [encrypting-left-the-plain-key](../bugs/command/encrypting-left-the-plain-key.md) | |
| outside-10 | mended | [encrypting-left-the-plain-key](../bugs/command/encrypting-left-the-plain-key.md) | |
| outside-11 | mended | [following-several-accounts-from-0](../bugs/command/following-several-accounts-from-0.md) | |
| outside-12 | mended | [lost-line-made-an-auditor](../bugs/node/lost-line-made-an-auditor.md) | |
| record-1 | partly mended | [a-new-disk-stopped-keyed-payments](../bugs/client/a-new-disk-stopped-keyed-payments.md), [a-dead-application-stopped-all-histories](../bugs/execution/a-dead-application-stopped-all-histories.md) | `TestResultsThatWereGivenUpCutNoOtherApplicationsHistory` |
| record-2 | mended | [a-liar-spoke-for-pruned-heights](../bugs/client/a-liar-spoke-for-pruned-heights.md) | |
| record-3 | mended | [a-new-disk-stopped-keyed-payments](../bugs/client/a-new-disk-stopped-keyed-payments.md) | |
| stress-1 | mended | [results-too-large-to-run-or-fetch](../bugs/execution/results-too-large-to-run-or-fetch.md) | |
| stress-2 | mended | [results-too-large-to-run-or-fetch](../bugs/execution/results-too-large-to-run-or-fetch.md) | |
| stress-3 | open | | none; `workloads/limits.json` |
| stress-4 | mended | [full-watches-ended-each-other](../bugs/api/full-watches-ended-each-other.md) | |
| core-1 | mended | [reopening-waited-for-a-silent-validator](../bugs/consensus/reopening-waited-for-a-silent-validator.md) | |
| core-2 | open | | none |
| leads-1 | partly mended | [stale-verdict-after-a-halt](../bugs/consensus/stale-verdict-after-a-halt.md) | none |
| leads-2 | mended | [a-dropped-transaction-paid](../bugs/evm/a-dropped-transaction-paid.md) | |
| leads-3 | partly mended | [a-paid-bundle-was-not-sent](../bugs/evm/a-paid-bundle-was-not-sent.md) | none |
| leads-4 | mended | [a-deposit-ignored-the-checksum](../bugs/evm/a-deposit-ignored-the-checksum.md) | |
| leads-5 | partly mended | [a-dollar-vetoed-a-release](../bugs/applications/a-dollar-vetoed-a-release.md), [orders-that-bound-too-little-or-too-much](../bugs/applications/orders-that-bound-too-little-or-too-much.md) | `TestAFrozenPayerCannotReleaseItsPledges` |
| leads-6 | partly mended | [orders-that-bound-too-little-or-too-much](../bugs/applications/orders-that-bound-too-little-or-too-much.md) | `TestNoFriendBuysOutAProviderThatWasNeverOnTheList` |
| leads-7 | partly mended | [an-installed-till-paid-tips](../bugs/applications/an-installed-till-paid-tips.md) | `TestATillThatIsInstalledUnderEarlierRulesPaysNoTips` |
| leads-8 | mended | [half-a-character-made-two-keys-one](../bugs/client/half-a-character-made-two-keys-one.md) | |
| leads-9 | mended | [encrypting-left-the-plain-key](../bugs/command/encrypting-left-the-plain-key.md) | |
| leads-10 | mended | [a-liar-showed-an-old-rejection](../bugs/client/a-liar-showed-an-old-rejection.md) | |
| leads-11 | mended | [dust-left-a-statement-unreconciled](../bugs/command/dust-left-a-statement-unreconciled.md) | |
| page-1 | mended | [page-verified-what-it-had-not-read](../bugs/api/page-verified-what-it-had-not-read.md) | |
| page-2 | mended | [page-verified-what-it-had-not-read](../bugs/api/page-verified-what-it-had-not-read.md) | |
| page-3 | mended | [page-verified-what-it-had-not-read](../bugs/api/page-verified-what-it-had-not-read.md) | |
| page-4 | open | | `TestThePagesFormSaysThatItsNodeTakesNothing` |
| page-5 | mended | [page-verified-what-it-had-not-read](../bugs/api/page-verified-what-it-had-not-read.md) | |
| page-6 | open | | `TestThePageGivesARowToAnApplicationThatIsInstalledWhileItIsOpen` |
| page-7 | open | | `TestThePageSaysWhereTheTimeOfAnotherNodesTransactionWent` |
| page-8 | mended | [page-verified-what-it-had-not-read](../bugs/api/page-verified-what-it-had-not-read.md) | |
| scale-1 | open | | none; `workloads/limits.json` |
| scale-2 | open | | none; `workloads/limits.json` |
| scale-3 | open | | none; `workloads/limits.json` |
| scale-4 | open | | none |
| reads-1 | open | | none |
| clients-1 | mended | [tools-could-not-send-without-a-coin](../bugs/evm/tools-could-not-send-without-a-coin.md) | |
| clients-2 | mended | [gateway-called-other-bytes-failed](../bugs/abci/gateway-called-other-bytes-failed.md) | |
| clients-3 | mended | [a-dropped-transaction-paid](../bugs/evm/a-dropped-transaction-paid.md) | |
| clients-4 | mended | [watches-took-a-pages-connections](../bugs/client/watches-took-a-pages-connections.md) | |
| clients-5 | mended | [never-of-abci-bytes](../bugs/command/never-of-abci-bytes.md) | |
| clients-6 | mended | [far-deadline-stopped-readers](../bugs/command/far-deadline-stopped-readers.md) | |
| clients-7 | mended | [a-dropped-transaction-paid](../bugs/evm/a-dropped-transaction-paid.md) | |
| clients-8 | mended | [an-exported-token-had-no-decimals](../bugs/evm/an-exported-token-had-no-decimals.md) | |
| clients-9 | mended | [a-repeat-undid-a-cancellation](../bugs/evm/a-repeat-undid-a-cancellation.md) | |
| clients-10 | mended | [a-call-read-its-slots-one-by-one](../bugs/evm/a-call-read-its-slots-one-by-one.md), [a-list-was-walked-by-guesses](../bugs/evm/a-list-was-walked-by-guesses.md) | |
| t-core-1 | mended | [a-backfill-called-pruned-what-it-then-fetched](../bugs/history/a-backfill-called-pruned-what-it-then-fetched.md) | |
| t-ops-1 | mended | [power-for-a-validator-without-its-signer](../bugs/command/power-for-a-validator-without-its-signer.md) | |
| t-ops-2 | mended | [backup-held-only-a-link](../bugs/node/backup-held-only-a-link.md) | |
| t-ops-3 | mended | [a-new-block-interval-cut-the-reach-of-reads](../bugs/kit/a-new-block-interval-cut-the-reach-of-reads.md) | |
| t-ops-4 | mended | [planned-fail-back-forks](../bugs/consensus/planned-fail-back-forks.md) | |
| t-ops-5 | mended | [backup-held-only-a-link](../bugs/node/backup-held-only-a-link.md) | |
| t-ops-6 | mended | [amend-voted-without-a-key](../bugs/command/amend-voted-without-a-key.md) | |
| t-pay-2 | mended | [an-order-skipped-an-application-in-silence](../bugs/client/an-order-skipped-an-application-in-silence.md) | |
| t-pay-3 | mended | [a-list-was-walked-by-guesses](../bugs/evm/a-list-was-walked-by-guesses.md) | |
| t-pay-4 | partly mended | [a-second-gateway-called-a-bundle-rejected](../bugs/evm/a-second-gateway-called-a-bundle-rejected.md) | none |
| t-pay-5 | partly mended | [a-liar-spoke-for-pruned-heights](../bugs/client/a-liar-spoke-for-pruned-heights.md) | none |
| t-pay-6 | mended | [following-several-accounts-from-0](../bugs/command/following-several-accounts-from-0.md) | |
| t-pay-7 | mended | [a-list-was-walked-by-guesses](../bugs/evm/a-list-was-walked-by-guesses.md) | |
| t-node-1 | mended | [an-archive-gave-up-past-states-without-a-word](../bugs/kit/an-archive-gave-up-past-states-without-a-word.md) | |
| t-node-2 | open | [a-dead-application-stopped-all-histories](../bugs/execution/a-dead-application-stopped-all-histories.md) | `TestResultsThatWereGivenUpCutNoOtherApplicationsHistory` |
| last-1 | open | [an-older-state-let-an-archive-skip](../bugs/kit/an-older-state-let-an-archive-skip.md) | none |
| last-2 | open | [a-list-was-walked-by-guesses](../bugs/evm/a-list-was-walked-by-guesses.md) | `TestACallThatRequiresEachSlotTakesFewRoundTrips` |
| t-node-3 | mended | [an-earlier-adapter-ignored-format-5](../bugs/abci/an-earlier-adapter-ignored-format-5.md) | |
| rules-1 | mended | [a-dollar-vetoed-a-release](../bugs/applications/a-dollar-vetoed-a-release.md) | |
| rules-2 | mended | [a-freeze-outgrew-its-growth](../bugs/kit/a-freeze-outgrew-its-growth.md) | |
| rules-3 | partly mended | [a-transfer-of-zero-failed-a-transaction](../bugs/evm/a-transfer-of-zero-failed-a-transaction.md) | `TestAFrozenHoldersTransferFailsOnlyItsOwnInnerCall` |
| rules-4 | mended | [the-upgrade-changed-an-instances-schema](../bugs/evm/the-upgrade-changed-an-instances-schema.md) | |
| rules-5 | open | | `TestAnotherIssuerCannotUseUpTheRoomForAFreeze` |
| K1 | partly mended | [planned-fail-back-forks](../bugs/consensus/planned-fail-back-forks.md) | `TestAQuorumThatFailsBackWithoutAHandOverSignsNothingTwice` |
| K2 | partly mended | [planned-fail-back-forks](../bugs/consensus/planned-fail-back-forks.md) | none |
| K3 | partly mended | [planned-fail-back-forks](../bugs/consensus/planned-fail-back-forks.md) | `TestAKeyThatIsAQuorumByItselfAsksItsPeersEvenIfItsMachineHasNeverSigned` |
| K4 | partly mended | [planned-fail-back-forks](../bugs/consensus/planned-fail-back-forks.md) | `TestAFailBackIsNoticedByAValidatorThatWasNamedAsGone` |
| K5 | partly mended | [planned-fail-back-forks](../bugs/consensus/planned-fail-back-forks.md) | none |
| K6 | partly mended | [planned-fail-back-forks](../bugs/consensus/planned-fail-back-forks.md) | none |
| K7 | limit, but for one part | | `TestARestoredValidatorAsksItsFollower` |
| K8 | limit, but for one part | | none |
| K9 | limit | | none |
| K10 | limit | | none |
| K11 | mended | [an-archives-only-copy-rotted-unseen](../bugs/history/an-archives-only-copy-rotted-unseen.md) | |
| K12 | limit | | none |
| K13 | limit | | none |
| K14 | limit | | none |
| K15 | partly mended | [a-copy-outlived-its-timeout-and-rejection](../bugs/abci/a-copy-outlived-its-timeout-and-rejection.md) | `TestACosmosTransactionWhoseSignatureFitsOtherBytesStaysRejected` |
| K16 | mended | [a-copy-outlived-its-timeout-and-rejection](../bugs/abci/a-copy-outlived-its-timeout-and-rejection.md) | |
| K17 | partly mended | [a-forgotten-key-paid-again](../bugs/client/a-forgotten-key-paid-again.md) | `TestAForgottenKeyDoesNotPayAgainOnceItsHeightIsPruned` |
| K18 | partly mended | [a-forgotten-key-paid-again](../bugs/client/a-forgotten-key-paid-again.md) | `TestAForgottenKeyDoesNotPayAgainOnceItsHeightIsPruned` |
| K19 | limit | | `TestAClockThatIsSlowByLessThanAHaltDoesNotDelayTheTime` |
| K20 | limit | | `TestOneRightClockKeepsTheChainsTime` |
| K21 | partly mended | [old-queries-by-new-rules](../bugs/execution/old-queries-by-new-rules.md) | `TestANetworkThatLacksRulesFromRunsNoOldQueryByNewRules` |
| K22 | open | | `TestAnUntrueSettingGivesNoWrongRead` |
| K23 | open | | `TestAStatementWithAChangedMemoIsNotReconciled` |
| K24 | did not show | [a-skipped-receipt-seemed-to-stay-pending](../bugs/history/a-skipped-receipt-seemed-to-stay-pending.md) | |
| K25 | open | | none |
| K26 | limit | | none |
| K27 | limit | | none |
| K28 | limit | | none |
| K29 | open | | `TestUnderAnOldFormatNoKeyTakesItsAccountsLastReference` |
| K30 | limit | | `TestOneHonestValidatorThatDiffersStopsTheHeight` |
| K31 | partly mended | [a-rejection-gave-away-the-serial-number](../bugs/applications/a-rejection-gave-away-the-serial-number.md) | `TestACallsOutcomeTellsNothingOfARivalsRecord` |
| K32 | mended | [a-rejection-gave-away-the-serial-number](../bugs/applications/a-rejection-gave-away-the-serial-number.md) | |
| K33 | partly mended | [a-rejection-gave-away-the-serial-number](../bugs/applications/a-rejection-gave-away-the-serial-number.md) | none; it has the cause of K31 |
| K34 | open | | `TestACallsOutcomeTellsNothingOfARivalsRecord` |
| K35 | open | | `TestACallsOutcomeTellsNothingOfARivalsRecord` |
| K36 | open | | `TestARootConfirmsNoGuessAtOthersPayments` |
| K37 | open | | `TestARemovalThatNoValidatorHearsOfEndsTheFeed` |
| K38 | open | | `TestAMemberIsNotGivenARivalsOpeningBalance` |
| K39 | partly mended | [a-frozen-holder-left-through-an-instance](../bugs/evm/a-frozen-holder-left-through-an-instance.md), [a-transfer-of-zero-failed-a-transaction](../bugs/evm/a-transfer-of-zero-failed-a-transaction.md), [a-freeze-outgrew-its-growth](../bugs/kit/a-freeze-outgrew-its-growth.md) | `TestAnIssuerSeizesTokensInAnInstance` |
| K40 | open | | `TestAnApplicationThatMissedAnOrderIsBoundByIt` |
| K41 | open | | `TestAnApplicationCannotReadItsNodesKeys` |
| K42 | open | | `TestInitLeavesNoPlainOperatorsKeyOnTheValidator` |
| K43 | mended | [anyone-set-an-oracles-price](../bugs/applications/anyone-set-an-oracles-price.md) | |
| K44 | open | | `TestTheOperatorCannotEmptyTheLendingMarkets` |
| K45 | partly mended | [the-actor-kept-money](../bugs/evm/the-actor-kept-money.md) | none |
| K46, with stall-1 and stall-2 | open | | none; `workloads/onset.json` |
| K47 | mended | [a-handlers-panic-was-swallowed](../bugs/api/a-handlers-panic-was-swallowed.md) | |
| K48 | mended | [machine-that-gave-way-stayed-silent](../bugs/consensus/machine-that-gave-way-stayed-silent.md) | |
| K49 | did not show | [machine-that-gave-way-stayed-silent](../bugs/consensus/machine-that-gave-way-stayed-silent.md) | |
| K50 | open | | none |
| K51 | open | | `TestOneHeightThatAnArchiveLacksHoldsNoOthers` |
| K52 | open | | `TestACrashWhoseOwnReportFillsTheLogsPipeEnds` |
| K53 | partly mended | [signer-port-open-to-all](../bugs/consensus/signer-port-open-to-all.md) | `TestAsManyHostsAsPlacesDoNotEndASignersHandshake` |
| K54 | open | | `TestAQuickRestartBesideSilentValidatorsIsNoHalt` |
| K55 | open | | `TestAQuickRestartBesideSilentValidatorsIsNoHalt` |
| K56 | limit | | none |
| K57 | open | | `TestAContainersRestartBesideAnAbsentQuarterIsNoHalt` |
| K58 | open | | `TestACrashInTheSecondHeightOfAnAbstentionIsNoHalt` |
| K59 | limit | | `TestTheChainGoesOnByItselfAfterHalfHaveForgottenTheOpenHeight` |
| K60 | open | | `TestALaunchGoesOnAfterAThirdHaveMovedTheirRecordsAside` |
| K61 | limit | | none |
| K62 | limit | | `TestANodeGoesOnAfterAHeightThatNobodyHas` |
| K63 | open | | `TestARecoveryGoesOnBesideAFollowerThatHasOnlyACertificate` |
| K64 | open | | `TestAChainGoesOnFromAFollowerThatStoppedBeforeAChangeOfKeys` |
| K65 | limit | | none |
| K66 | limit | | `TestHalfOfTheValidatorsStayCurrentWhileTheRestAreDead` |
| K67 | limit | | `TestAnApplicationWithAnotherChainsDataHoldsUpOnlyItself` |
| K68 | limit | | none |
| K69 | open | | `TestAnApplicationGetsPastATransactionThatCrashesIt` |
| K70 | open | | `TestASingleThatNeverEndsIsRejected` |
| K71 | open | | `TestDataCannotMakeTheResultsOfABlockTooLarge` |
| K72 | open | | `TestJoinedLegsStopNoProgramThatHasDroppedThem` |
| K73 | open | | `TestDueWorkOfAProgramWithoutKitRulesMakesStepsUnderItsNextRulesOnAnOldNetwork` |
| K74 | open | | `TestTheStateOfAnABCIApplicationStaysWithinItsMaxGrowth` |
| K75 | limit | | `TestTheJournalOfAnApplicationThatNeverSavesIsBounded` |
| K76 | open | | `TestAReplayRunsTheBlockOfAnApplicationThatHadNoRoomForACopy` |
| K77 | open | | none |
| K78 | open | | none |
| K79 | open | | none |
| K80 | open | | none |
| K81 | open | | `TestFullCutsAreFetchedInTimeOverConnectionsThatCarryLessThanTheChain`, `TestFullCutsAreFetchedInTimeOverSlowConnectionsBesideLiars` |
| K82 | open | | `TestAnArchiveGetsAPageThatTakesOverEightMinutes` |
| K83 | open | | `TestAHoldLastsWhileTheDiskHasRoom` |
| K84 | open | | none; `workloads/large-return.json` |
| K85 | open | | none |
| K86 | open | | `TestALiarKeepsNoArchiveFromTheNewestStateForGood` |
| K87 | open | | `TestAPassHoldsAfterABlackoutFromWhichItsGiverStaysAway` |
| K88 | open | | `TestNoImportWaitsTwoMinutesForAHeightThatWasPassed` |
| K89 | open | | `TestALateSaverWithoutSnapshotsStartsAfterAnUpgrade` |
| K90 | open | | `TestAnOldApplicationWithoutSnapshotsIsImportedFromAPeer` |
| K91 | open | | `TestACopyThatLosesGroundWithinAWindowIsOfferedASnapshot` |
| K92 | open | | `TestAnIdleApplicationIsImportedAfterAnUpgrade` |
| K93 | open | | `TestHistoryStaysBoundedWhileOnlyItsOwnCopyIsDown` |
| K94 | open | | `TestFoundersCannotKeepOthersRecordsFromGrowingByAByte` |
| K95 | open | | `TestAStepThatIsDroppedWhileItsReplyTravelsLeavesNoVersionBehind` |
| K96 | open | | `TestAnApplicationStaysWithinThreeTimesASmallSettingOfMemory` |
| K97 | open | | none; `workloads/bad-day.json` |
| K98 | open | | `TestAStarvedVoterThatIsNeededKeepsUp`, `TestWhatIsAdmittedSettlesSoonWhileANeededVoterIsStarved` |
| K99 | open | | `TestAStalledCopyDelaysNoBystanderWhileTheQuorumNeedsASlowLink` |
| K100 | open | | none |
| K101 | open | | none |
| K102 | open | | none; `workloads/national.json` |
| K103 | open | | none; `workloads/quarter-million.json` |
| K104 | open | | none |
| K105 | open | | none |
| K106 | open | | none; `workloads/hundred-million.json` |
| K107 | open | | none; `workloads/paged.json` |
| K108 | open | | none |
| K109 | open | | `TestTheQueuesOfManyValidatorsAreSentNoCopies` |
| K110 | open | | `TestABurstOnAThinLinkShutsALaneForNoLongerThanItsTransactionsLive` |
| K111 | open | | none |
| K112 | open | | none; `workloads/steady.json` |
| K113 | open | | `TestASlowNetworkOrdersWorkSoonAfterItsStart` |
| K114 | open | | `TestAValidatorWithARemoteSignerStaysWhileItsKeysChange` |
| K115 | open | | none |
| K116 | open | | none; `workloads/rush.json` |
| K117 | open | | none |
| K118 | open | | `TestABystanderWithAReferenceIsCopiedOutOfAFloodedLane` |
| K119 | open | | `TestABurstOfCostlyBundlesFromFreshKeysMakesNoOtherExpire`, `TestAChainFromManyKeysHasNoLighterBundleRefused` |
| K120 | open | | `TestCostlyReadsFromEverNewAddressesHaveNoHonestReadRefused` |
| K121 | open | | none |
| K122 | open | | none |
| K123 | open | | `TestAStrangerCannotHaveValidTransactionsScreenedOut` |
| K124 | open | | `TestAStrangerCannotKeepANewcomerFromItsMoney`, `TestAStrangerCannotKeepANewcomerFromItsReferences` |
| K125 | open | | `TestEveryApplicationWithSlowCommitsTakesBundles`, `TestReadsReachSixtyHeightsBackWhileCommitsStaySlow` |
| K126 | open | | `TestAnApplicationWhoseCommitOutlastsAHeightStillTakesBundles` |
| K127 | open | | none |
| K128 | open | | `TestALeapUnderHeavyLoadLeavesThePromisedHeightsToRun` |
| K129 | open | | `TestTheLogKeepsItsHeightsInTheLastFifthOfADisk` |
| K130 | open | | `TestANamedQueryFromBeforeAnUpgradeIsAnswered` |
| K131 | open | | `TestAnArchiveReadsAnABCIApplicationsPastAfterAnImport` |
| K132 | open | | `TestAnApplicationThatIsAheadIsReadHoweverSlowlyItsBlockSettles` |
| K133 | open | | none |
| K134 | open | | `TestAStatementProvesItsBalancesBeforeItReadsTheMovements` |
| K135 | open | | `TestAPayersWaitingBundlesKeepOutNoFileOfOneLeg` |
| K136 | open | | `TestASlowBundleRunsOnAnIdleChain` |
| K137 | open | | `TestAnUnusedReferenceOutlastsManyGaps` |
| K138 | partly mended | [typescript-fed-a-starved-validator](../bugs/client/typescript-fed-a-starved-validator.md) | none |
| K139 | open | | `TestANodeThatLacksRulesFromWaitsForPeersWhoseApplicationsStartLate`, `TestAValidatorThatIsNearTheTipAsksForRulesFromToo` |
| K140 | open | | `TestAQuarantinedBundleCanBeReplayedAfterLaterSingles`, `TestAQuarantinedBundleLeavesEvidenceOnANodeThatHadNotFinishedIt` |
| K141 | open | | `TestAChainThatAdvancesOverTheSlowestLinksIsNotCalledStalledBesideASilentValidator` |
| K142 | open | | `TestOneLiarRaisesNoSplitAlarmBesideAnOutage` |
| K143 | open | | `TestAnEquivocatorCannotHaveItsFirstStatementForgotten` |
| K144 | open | | `TestAnAccountShowsTheCurrenciesOfItsNetwork` |
| K145 | mended | | |
| K146 | open | | none |
| K147 | mended | | |
| K148 | open | | none |
| K149 | open | | none |
| K150 | open | | none |

## Tests

These tests can fail by chance, were weakened, or have never run. The list is as of 4d36357a, and comes from reading.

| ID | What is wrong | Tests |
|---|---|---|
| K151 | `.ci/run full` has never passed. Its one run had 16 failures. Two were put down to load and not traced. The gate has never passed three times in a row. | `TestAnApplicationThatLostItsDataIsReplayedFromAPeersHistory`, `TestExtremeRequestsEndNoNodeAndNoApplication`, with the race detector |
| K152 | No whole run of the audit has passed: see K48, K77 and K115. | audit/ |
| K154 | The engine's rig had data races in two runs of the gate. They were mended one field at a time, so more may come. | The engine's tests, with the race detector |
| K155 | A TypeScript test failed once. The mend rests on a probable cause, a reused port, and has no test. | `TestTypeScriptReadsWhatIsFinalOnAHaltedChain` |
| K156 | An upgrade's test fails if an application first answers late. | `TestFaultsDuringAnArchivesUpgradeLoseNothing` |
| K157 | Two tests depend on the machine's speed. The first had a real bug, since mended, and a thin margin is left. | `TestAnOutageOfOneApplicationCostsNoReceiptWithinTheRetention`, `TestReadingASmallMegablockTakesLittleMemory` |
| K158 | Two seeds of a bad day, in which some clients were never answered, were left out of a table without a cause. | `TestBadDay` with `-day 13 -among 30` |
| K159 | The engine's rig, its bad days and five tests of real processes run at 125 ms, and the default is 50. One of them has no verdict at 50 ms, after two and after five minutes. | `TestATraitorsRequestsCannotKeepAValidatorFromCatchingUp` |
| K160 | A limit rose from 119 hashes to 299 with the default interval. | `TestAReturningNodeHashesOnlyTheHeightsThatArePromised` |
| K161 | `trial` waits without a bound for a backfill that moves at all. A validator that has rejoined may lack five heights, where it could lack two. | none |
| K162 | The simulation's operator steps in more often, so more halts pass. One case was added after seeds had failed. | `TestSeeds` |
| K163 | Three tests of restarts now see a stopped node as a closed port. They no longer demand progress beside a silent machine, which hides K54. | `TestAQuorumThatKeepsRestartingCommitsWhileAnotherValidatorIsDown` and two more |
| K164 | Three planted forks are found only by scripted scenes. Drawn storms no longer find them. | `TestPlantedBugsAreCaught` |
| K165 | One new test's limit was raised from 5 s to 10, which hides a loss from 6.3 s to 7.75. Another demands less than when it was written. | `TestASlowNetworkThatRefusesNothingStillGetsRoundANodeThatSwallows`, `TestRoundsHaveTimeForTheFoundersRowsUntilTheyAreOpen` |
| K166 | The gate runs no test with real processes or a real clock under the race detector. It runs `examples/cosmos` only if that directory changes. | none |
| K167 | `trial` often cannot finish its audit among 100 machines. So most large runs have no verdict, and "no wrong answer" covers only a part of each. | none |
| K168 | The brief's third failure, a validator that is two hours behind, has not run on this store. Nor have `paged.json`, `bad-day.json` on 100 machines, or 30 minutes at the peak. | none |
| K169 | Nobody independent has attacked the grants. No liar has served ranges or attestations to real processes. The joint wait and an era's last height have no model or test. 7,000 new seeds ran, where 100,000 were asked for. | none |

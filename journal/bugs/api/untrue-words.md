# Nodes, their page and the commands said things that were not true

**Found by.** A model that set up four validators as a consortium would, and a model-run review of the known issues.

| What was said | Cause | Fix | Test |
|---|---|---|---|
| After an `install` and a restart, `/genesis.json` listed the new application and had another hash. The page then called true receipts forged. | A starting node widens its genesis by the applications that charters have added. The hash knew to leave those out, and the file did not. | The API serves the founding genesis. The only other user of that file, `genesis.NAME.json`, is meant to be wider. | `TestANodeServesItsGenesisAndDescribesEveryCall`, `TestThePageShowsAllOfAnAccountsMoneyAfterAnInstallAndARestart` |
| The page's account lacked JPY and an application's token, and had GBP on a network without it. | It asked only for the key `account @…`, which has the four built-in currencies. | It also asks every table that is keyed by an account and an asset, for the assets of the genesis and those that the account's history names. | The second of those |
| `sign` showed 92 euros as `EUR 92000000`. | It works offline, and so had no schema. | Each leg gets a line with names and decimals, by the built-in schemas or those that the home has fetched. Without one it says that the units are unknown. | `TestAPreparedTransactionShowsItsAmountsWithTheirDecimals` |
| An installed application had no schema in the charter, and nothing said so until the next upgrade. | `status` advised a schema only beside newer rules, and nothing printed the hash. | `conform` prints it, the guide's motion has it, `amend` asks for it, and `status` gives the motion at once. | `TestTheStatusGivesTheMotionForTheSchemaOfAnInstalledApplication`, `TestAReviewOfAnInstallAsksForItsSchema` |
| "dissent on deposits at height 0", without evidence | The details belong to the alarm, which is raised only once the height has run again and peers have been asked. The dissent itself is saved at once. | The status falls back on the saved height and its file. A dispute that this node has not run names no height. | `TestARestartedDissenterKnowsItsHeightAndEvidenceAtOnce` |
| `replay` printed two equal roots, and no difference. | It compares a run with its own record, and the validators differed in the text of a rejection. | It prints the result of the transaction on which they differed, and says that a root covers only state. | `TestMinorityThatDiffersStopsUntilMended` |
| "the application is not answering", for 30 s | An answer without the proof that was asked for counted as a fault. | An application that does not claim proofs is not asked for one, and the query is rejected. | `TestAProofFromAnApplicationThatGivesNoneIsABadQuery` |
| `PRUNED`: "the oldest height kept here is N", with too high an N | The node guessed by halving. It also named the top of an archive's newest gap, for megablocks and queries. | The kit names its next height in the refusal. The node steps over history's gaps one by one, and says if it has had to guess. | `TestAReadOfASkippedHeightNamesTheNextThatIsKept`, `TestAHeightInAGapIsRefusedWithTheNextThatIsKept` |
| `PRUNED`, of an ABCI state that an archive had set aside, and of a named query under dropped rules | There was one error for all. | The first is now `APPLICATION_UNAVAILABLE`. The second keeps its documented code, with its true cause. | `TestARefusalOfAKeptHeightGivesItsTrueCause` |

## Choices

**The next height travels in the error's message.** A status detail would be tidier, but the direct connections carry only a code and a message, and a message is what every language's gRPC can set. To name a lower bound instead would have broken the promise that the named height answers.

**`install` does not set the schema by itself.** No program runs before the vote, so no node knows the hash. If `amend` added it wherever it could find the program, operators who type the same words would vote for different motions. Node keys could vote for it afterwards, as they do for the first charter, but that needs a tally for each application under the node's root. It was not built.

**The page cannot know every holding.** State has no listing, so an asset that only a pruned or very old transaction names is missed, and the page then warns. The ledger would have to keep a list of assets for each account.

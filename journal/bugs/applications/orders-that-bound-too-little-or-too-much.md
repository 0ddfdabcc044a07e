# Orders that bound too little, or too much (money-3, money-4, money-7, money-8, leads-5, leads-6)

A model found each on a running network. All are mended under rules 5, and the kit's parts under `App.SecondKitRules`.

| ID | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| money-3 | A founder filled `names`, and every freeze was `full`. | The policy's records had the same bound as any. | Orders that add to no list of allowed accounts may fill a state to 31/16 of its limit. Others' records end at 7/4. | `TestAFullApplicationHeedsAFreeze` |
| money-7 | A freeze of six providers was `output`. | Each emitted an event, and all shared one meter. | Each order gets a whole meter, and an event that does not fit is left out. | `TestOneOrderFreezesEightProviders` |
| money-4 | One frozen holder stopped an agenda. | `Leg.Moves` could only reject the whole leg. | It rejects nothing in a step, and `Leg.Barred` asks. | `TestOneFrozenHolderDoesNotStopAnAgenda` |
| money-8 | A freeze of dollars locked a borrower's euros. | Any debt counted as spending all collateral. | The leg is barred only if the debts need the barred shares. | `TestAFreezeLeavesTheCollateralThatNoDebtNeeds` |
| leads-5 | A frozen payer released a deal, and the seizure named the payee. | `release` moved nothing. | It moves the deal's dollars for both. What a barred payer has released is seized from the payer. | `TestAFrozenPayerCannotReleaseItsMoney` |
| leads-6 | A friend bought out the pool of a holder who was off the list. | Only a freeze unwound pools. | So does `disallow` of a restricted asset. | `TestNoFriendBuysOutAProviderThatIsTakenOffTheList` |

**What lost.** With no bound at all on orders, one issuer could take a state beyond twice its limit, where nobody's number may grow.
A list of a deal's pledged assets would let `release` check those too. But a stranger could then block a release by pledging an asset that it pauses, and the list would take a pledge beyond the growth that callers buy today. So a pledge can still be released, though not claimed. A refund changes no owner, and stays free.

**What stays.** `restrict` cannot find the providers that were never on the list.

# A stranger set the first provider's price (money-1)

A model found it by using the guide. A stranger put dust into an empty pool, the guide's `add` then paid in all of one side and almost none of the other, and the stranger bought the first side for a dollar.

**Cause.** Upper bounds on both costs pin a price only while a share's worth cannot fall. Whoever opens an empty pool chooses that worth. A sole provider could do the same to a caller who had read a funded pool, by leaving it and opening it anew in one bundle.

**Fix,** under rules 5. A call in the form that opens a pool, and any call on a pool that has ever been emptied, needs the pool's price within a tenth of the ratio of its bounds. That costs the caller at most 0.12%.

| Option | Why it lost |
|---|---|
| Least costs as new arguments, or a method `open` | The documented call would stay unsafe, or stop working. |
| Shares as the root of the product of the reserves | It ends the documented call, and does nothing for dust that is already there. |
| A pool opens only once | A stranger could close the six pools of the genesis for good. |
| Check the ratio in every call | Callers with loose bounds are safe in a pool that was never emptied, and would break. |

**Cost.** Two bytes in a pool that was emptied. A pool that was emptied only before rules 5 is not marked, but nobody can open it anew without marking it.
The finding's script expects the victim's call to apply, so it can no longer stage its case. In lending the first supplier's locked shares already prevent the like, and no other application has a first price.

**Tests.** `TestNoStrangerSetsTheFirstProvidersPrice`, `TestNoProviderOpensAPoolAnewAtAnotherPrice`. Each also shows the loss under the earlier rules.

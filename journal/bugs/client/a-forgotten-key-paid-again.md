# The libraries paid again with a key that the network had forgotten

These are K17 and K18, which a model showed again at 4d36357a. A retry with a new deadline, or a sealed file after a call with the same key, paid twice once ten minutes had passed. If the first payment had emptied the account, the retry was rejected, and `pay` said "not paid".

Only the command searched the key's history before it sent. Both libraries now do so before each signing of a keyed transaction leaves them. If the same payment has applied, and its key is forgotten or will be within five minutes, they send nothing. `Pay` returns the earlier receipt, and `Submit` a `PaidError`.
While the key is remembered for longer, the copy is sent as before, since a duplicate extends that time. After a rejection, `Pay` searches again before it says "not paid", and that search must succeed.

| Option | Why not |
|---|---|
| Keep each key for five days by default | 7,200 credits in place of 12, and 35 bytes a key on every node: 15 GB at 1,000 payments a second. It also ends after five days. |
| Refuse a key whose earlier use cannot be ruled out | A library cannot tell a stored deadline from a new one, so no keyed payment would go through once the validators have pruned. |
| Withhold whatever has the key of any earlier payment | A file behind another payment's key must still come back as a duplicate, as `TestAFileNeverRunsOnceItIsRevoked` showed. |

The cost is a read at over a third of the power for each keyed payment: one or two round trips before it is sent. `Start` does not search. The search cannot see heights that every endpoint has pruned, and a payment is sent if no node has a history. So only the stored deadline is a guarantee.

Test: `TestAForgottenKeyDoesNotPayAgain`, in both languages.

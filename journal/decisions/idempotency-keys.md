# Idempotency keys

## The problem

A reference is a counter with a window, so all who pay for one account must agree on the next number, and a gateway that falls behind finds its numbers stale.
Payment systems have their own keys: a UUID, an order number, an end-to-end ID. They want to send one from any gateway, in any order, and to hear "paid" or a final "not paid".

## What was built

- **A section of the transaction** has the key, 1 to 64 bytes, and how long it is kept after the deadline. The deadline is the existing `times` section, which beside a key does not make a bundle.
- **Ordering keeps a set** of the keys in use (`internal/rules/order/keyset`). A second transaction with a key is a duplicate, and moves the key's end to its own if that is later.
  So a key is held until every transaction that was ever ordered with it is past its deadline, whatever each asked to keep.
- **The set is one log for each minute of ending.** The head's part `keys` has each log's count and running hash, so the node's root covers the set, and a minute that has passed is dropped whole.
  A node that starts from a snapshot fetches the logs in pieces and checks them against the head.
- **"Not paid" is final** once more than a third of the power says that the key is unused at a height whose time is past the deadline.
- **A library takes the key and the deadline together** from its caller. A deadline taken from the clock would let a retry on the next day pay again. The command does take one from the clock, so it sends nothing unless it has seen [the key's whole history](../bugs/command/forgotten-key-was-sent-again.md).

| Option | Why it lost |
|---|---|
| Record the keys again in later heights' records, as rows of references are | A key that is kept for a day would be written about 29 KB's worth. |
| Keys in the application's state | Every application would have to do it, and a duplicate would cost a call. |
| A deadline of the key's own | Two deadlines in one transaction can disagree, and every tool already shows `times`. |
| A Merkle tree of keys | A hash path for each payment, for proofs of absence that a third's word gives anyway. |

## What is not built

- The most keys that a network holds is a constant, not a field of the charter.
- An account with several keys cannot pay its own fee for a keyed payment, as with any transaction that has times.

# The command sent a forgotten idempotency key again

Found by reading. Without `--deadline`, `tx --idempotency-key` took a deadline from the clock, and sent the payment whenever no node that answered showed an earlier use.
After a day the network had forgotten the key. If the validators had pruned the receipt, or the one node that kept it was down, a repeat paid twice.

It now sends without `--deadline` only if the histories that it has searched reach back to the first height, on the word of a third of the power or of a named archive (`PaymentFate.Fresh`). Otherwise it asks for a deadline.

| Option | Why it lost |
|---|---|
| Wait for every node | One validator in a hundred is always down, and it is still wrong once all have pruned. |
| Store each key's deadline in the home | A container or a second gateway has another home. |
| Always require `--deadline` | As safe, but it refuses on a development network, where nothing can go wrong. |

Test: `TestACommandWithoutADeadlineSendsNoKeyThatMayBeForgotten`.

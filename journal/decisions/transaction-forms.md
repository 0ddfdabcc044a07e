# Sections, seals and paths in a transaction

A bank needs several signers, references and offline signing, and the council needs calls to the node. Stored transactions must keep their bytes and IDs.

**Each new form is a tail that is left out when empty.** A second tag with a second parser would have kept two formats for ever.
A `Tx` gained one pointer, which is nil for a plain one. Parsing a batch of 1,000 plain transfers took 647 to 715 µs, against 651 to 808 at be37683
(`BenchmarkParseBatch`, five runs in turn on a busy machine).

**Lanes verify claims, not transactions.** They remembered a verdict by ID, sender and signature. A copy with a broken seal or path has the same three,
so it would have passed on validators that had seen the good copy, and failed on the rest. They now remember key, message and signature.
For a plain transaction the ID still stands in for the message, so nothing is hashed twice.

**Rules count `Tx.Weight`, not bytes.** A signer can make copies of one ID with and without a path, and a node that restores its queues gets transactions by ID.
Had the queues counted bytes, two honest nodes could have disagreed about a refusal.

Settled on the way:

- Feeds may share an offset, or two values could not be neighbours in a call.
- Every party must act in a leg, so a surplus signature is an error.
- The encoding does not say whose a seal is. `Draft` does, and so names the party that lacks one.

[signers.md](signers.md) gave parties, references, times and feeds their meaning. A query does not carry its rules, since no rules differ in their queries.

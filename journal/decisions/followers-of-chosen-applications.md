# Followers of chosen applications

**The problem.** A follower ran every application, so a member that serves only its own customers' balances needed a validator's memory and disk: a dozen processes, and three states with every account.

**The decision.** `only_applications` names those that a follower runs. The others stay absent for good, which the node could already bear for a while: it fetches their results from peers, and checks them against the certificates.
What it could not bear is that they never return. So an omitted application holds up neither pruning nor a halt, has no say in how the node catches up, and raises no alert.

| Option | Verdict |
|---|---|
| Leave the others' transactions unfetched too | No. Batches mix all applications, and the node's own state needs every transaction for its order, references and charges. |
| Drop the others' results | It would save a little link and disk. But a bundle's receipt and an account's history span applications, and history would need a second kind of gap. |
| **Omit only the processes and their states** | Chosen. Every receipt and history stays provable. |

A validator may not omit any, since its vote covers every root. Nor may an archive, whose point is to keep them.

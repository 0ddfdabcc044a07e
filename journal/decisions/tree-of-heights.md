# A tree of heights under the node's root

**The problem.** Keys with two thirds of a past roster can sign any manifest for the heights of their time. [Polls](../bugs/client/retired-keys-forged-their-time.md) caught that only where enough validators kept the height.
Where only an archive did, the client believed the archive, and two rival certificates left a reference undecided. Two marked tests showed both.

**The decision.** Under format 4 the head holds the right edge of an append-only Merkle tree over all earlier heights. [The reference](../../docs/reference/charter.md#proofs-of-heights) has the format.
The edge is part of the state, so a snapshot brings it, and a validator that prunes needs nothing else. It costs 32 bytes for each bit that is set in the number of heights: about 450 bytes a record after a year, by arithmetic.

## What the leaf covers

The first plan had the manifest alone. But a certificate also gives its header's time, which clients show and the SQL index checks, and retired keys could have put the true manifest under another header.
The next manifest carries that time, so the leaf is added when the next height is ordered, and covers both. The tentative height above an undecided block is already keyed by the same two.

## Where the tree is stored

| Option | Verdict |
|---|---|
| Every node of the tree, for ever | 64 bytes a height on validators that prune, and a protocol to fetch it after a wipe. |
| Nothing: read the edges from the records | A path needs up to 30 records, and a busy height's has a megabyte. Heights from before format 4 have no edge. |
| **With each height, its leaf and the edge before it** | Chosen. The siblings on the left are that edge. One on the right is the smallest peaks before its last leaf, folded onto that leaf. So a path reads one entry for each level at most, and the entries are written and deleted with their heights. Snapshots, backfills and pruning needed no rule. It stores the edge twice. |

## Gaps

A path to today's tree needs some of the heights in between. An archive that was away for longer than its peers' retention has a gap for good, and at the next change of keys all that lies below would have become unprovable.
So each charter names the root at its announcement, and a gap costs only the heights since the last charter before it.

A wrong guess: that the links alone would then do, without an anchor. Retired keys can sign a link to a charter with the true validators and a false root, under which today's certificates verify. So a root counts only if the anchor's own charter is that charter or follows it.
The 64 heights of notice are also signed by the old roster after the announcement, and need the anchor's tree or a later charter.

## Heights from before format 4

The motion that sets the format cannot name their root, since it does not know at which height it will pass, and no validator can compute it afterwards from its state. So a second motion names it, which `amend earlier-heights` computes from an archive.
That command trusts no old signature: it follows the headers' hashes up to a certificate of today's validators. It must go that far, and not stop at the first height with a proof, because a proof does not cover a header's link to its parent.
Until that motion, such a height needs over a third of today's power to show it. An archive's word is no longer enough, so the default is safe and the refusal names the remedy.

A network that is founded with format 4 begins its tree at height 1, before it has a charter. A node shows that it has no charter with the head itself, so in those heights the head is hashed whole.

## Three bugs of the first version

A model-run test against a real fork found them in the Go client. Each has a test that fails without its fix.

- A client saved links only up to the last change of validators. If format 4 came later, the next run took the chain for one of format 3, and asked for no proof. It now saves that link too.
- When a validator's links displaced a fork's, the call still failed, and nobody verified that validator's certificate. So the client held all true charters, but took the old keys for today's. It now verifies it.
- `Lookup` panicked when nobody proved a receipt's height. It now gives the reason.

## Two chains of links

The same test then gave the fork keys of its own. Its links could no longer be displaced, so a new client followed whichever chain answered first. A link with a later time than the true ones does the same.

No rule can pick the true chain, so the Go client now refuses both. Before its first answer it fetches the links of each endpoint that may differ, into a second verifier, and fails for good if neither chain voids the other.
It saves no link until then, or the next run would trust the fork. Links that an earlier run has saved are never questioned, so retired keys cannot stop a client that has them.

- If the new links change the validators, it asks every endpoint, at the URL that it began with, since a fork's roster chooses the weights and the URLs. That first answer can wait 3 s for a silent endpoint.
- Otherwise it asks only those that have shown something else. So an ordinary start costs no call.
- An endpoint that cannot show its links within those 3 s counts as out of reach.

The TypeScript client took none of 8 forged receipts from a real fork, but it did take a mock fork's height. It now makes the same comparison at the end of its first sync (`net/rivals.ts`), and throws `Forked`.
`send` needs no sync, so it compares only if its receipt has brought new links. With one endpoint the client compares nothing. Unlike Go's, its wait does not shrink with a call's deadline, so a first call with less than 3 s can time out beside a silent endpoint. The comparison goes on, and serves the next call.
Its test at first still failed after the fix: it shared the user's cache, where earlier runs had saved the fork's link. It now has its own.

## What stays

The polls stay for networks that have not passed format 4. A client that reaches only retired keys, and has saved no later link, cannot be helped.

# Charter format 4: additions, and a head with named parts

**The problem.** Several fixes needed new state under the node's root at once: a table of fences, a tree of all earlier manifests, and a set of idempotency keys. Formats 2 and 3 had each appended fields to the charter and the head,
and a reader told them apart by what was left of the bytes. So each change had to know all the others, a client needed the whole head to learn one value, and every new format stranded every client.

**The head.** `head_hash` is now the root of a Merkle tree over the old head, which is called the body, and a sorted list of named parts. A tree of one leaf is that leaf, so a head without parts has its old hash and its old encoding.
Links, `GetLinks` and records needed no change, and a restored node gets the parts from the record that it checks anyway.

| Option | Why not |
|---|---|
| More hashes beside the charter's in `node_root` | Links carry only the head's hash, so each new part would change their encoding, and strand clients. |
| New fields in the manifest | Certificates would grow, and every reader of manifests would change with each part. |
| A trie, like an application's | It would prove absence too, which nobody needs: the format says which parts there are. |

A leaf must not pass for a body, nor an inner node for either. A body begins with a height, which is never 0, so 0 is the tag of a part. An inner node has 65 bytes, and a true body has more, so the decoder refuses that length.
Without that, a peer could have sent a record with the certified hash and no parts.

**The charter.** Its layout is now fixed, and ends in a list of tagged additions. A client reads any later format. What it may skip is in the tag itself, as in PNG's chunks: an odd tag is one that a client must understand.
We considered a field that names the oldest client format that can follow. But the council would have had to keep that right, and an addition can be unset again.

A client keeps a charter that it does not fully understand, and refuses the certificates from its start on. To refuse the link instead would have hidden the cause: the next certificate would only have failed to verify, and an honest node would have been blamed.

**Old votes.** `ee4f8228` rejected `set format 4` as `unsupported`, so a height with such a vote has up to three orderings. A node that replays tries each, and takes the certified one. A voter takes only this release's.

**Tests.** `TestAChainOfTheReleaseWithFormat3GoesOn` has that release make the homes, with an archive, two amendments and such a vote. It then passes format 4 and the applications' new rules, and replays all of it on an empty archive.
See also `TestEachPartOfAHeadIsProvenAlone`, `TestAPartOfTheHeadLastsAndIsRestoredAndProven` and `TestAClientFollowsALaterFormatUnlessAnAdditionBindsIt`.

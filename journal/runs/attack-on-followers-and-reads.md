# An attack on followers, past reads and the members' gate

The attacker was a model that wrote none of this. It had twenty minutes, at 6fe7fbaf. It read the relay, the mesh's door, standing, the API's gate, the Go client's reads and the log of changed leaves,
and used networks of one validator and up to three followers on loopback. It found no wrong value and no panic. Each mend has a test that was seen to fail without it.

## What broke

| Attack | What it gained | Mend |
|---|---|---|
| A follower's pass expires after it has connected once. | The mesh remembers its key, and links need no seat. So it could fetch the newest certificate and every charter, until the node restarted or 64 others had come. | Links need a pass that holds. |
| A follower's data is restored into a new home, on a network of members. | History without a note of the validators' answer was taken for that of an earlier release. So it served strangers until a source answered, which with an old pass is never. | A follower with a pass waits for that answer. |
| A web page has its name resolve to loopback, where `comet-rpc` listens. | It passed for the same origin, so it could read with the member's token, and have the payer sign. The test sends such a page's headers; no browser was used. | On loopback the gateway answers only to `localhost` and to IP addresses. |
| A follower with a pass starts. | Opening the engine put all validators back in its mesh, so it dialled each of them until it had a source. | Its slots stay empty. |

## Left open

- A removed member's follower still reads, and its payments settle, for up to 90 days. That is a [known issue](../../docs/known-issues.md#access).
  A short life for a pass, which the follower renews with its member's credential, would end it.
- One member can take all eight seats of another's follower, with passes for addresses at which nothing listens. That was tried on the desk alone. Two members can take all of a validator's.
- Read, and not tried: a source's word on whether the network serves strangers is not signed. One lying source opens a follower that has no members of its own.
  It could serve the strangers itself, but this way they use the other's port.
- Read, and not tried: a source is banned by its slot, so blame that comes late falls on its successor.

## What held

- **The gate.** 414 requests without a credential, with every origin allowed: six methods, 23 targets, and three sets of headers, one of them a preflight's.
  The targets had the documents, both reflections, `GetPass`, and paths that leave a health check's by dots and escapes. Only gRPC's health check answered. All were HTTP/1.1.
- **Past reads.** A payment a height for 36 s, and then 300 keys at each of 16 heights up to 180 back, on the validator and on a follower that had just been killed. Three keys were the payee's and the rest absent.
  Every balance was the count of payments, and no read failed. No height was old enough to be pruned.
- **Times.** For 40 heights, the header's time found that height, and a microsecond less the one before. `--at` refused the years 1, 1970 and 9999, and an age of 292 years.

By reading only:

- A stamp's nonce is secret until its round is fetched, so no word is older than the question. Words are checked at each hop, and a follower's clock dates no header.
- A pass signed by the zero key, which anyone can forge, matches no vacant slot.
- A source stands in a validator's slot, but is served nothing, and its word neither confirms a chunk nor rejects a submission.
- The client checks each proof against its own key and the certificate of the height that it asked for. An unnamed root proves nothing.
- Each level of a recalled tree is checked against the height's root, with or without a proof, so a missing cell is an error.

Not looked at: the TypeScript client, archives' reads, and a source that forges pages or chunks.

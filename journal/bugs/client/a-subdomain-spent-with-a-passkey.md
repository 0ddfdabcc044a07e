# A page on a subdomain could spend with a passkey (outside-4, outside-5)

A model found it in a browser. A forum on a subdomain of the bank asked for an assertion under the bank's site, which browsers allow, and sent it as a payment.

**Cause.** The check stopped after the challenge. The design had assumed that an authenticator binds a key to a site, but it binds it to a domain with all its subdomains and ports. WebAuthn's steps for verifying an assertion also demand the origin, the framing and the site's hash.

**Fix.** A new kind of key has a hash of its site and origin, which is thus part of its address. Both languages compare that with the assertion, and refuse one from another origin's frame. It takes format 5, and `Passkey.create` makes nothing else.
`boundTo` gives an old credential that kind, and its owner makes it the account's lock. The chain keeps no counter of signatures, since passkeys that are synced have none.

WebAuthn's limited check would compare the bytes through `"crossOrigin":false`. It lost because some browsers leave that out or escape slashes, and a key that cannot sign locks money.
A list of origins in the charter lost because one member's page could then spend for another's customers.

A browser also allows one request at a time, so payments that were made together failed (outside-5). `Passkey` now queues them.

**Cost.** 32 bytes in each transaction that lists such a key. A wallet that moves to another origin must change its accounts' locks first. The accounts of the first form stay open to subdomains until they are bound, since nothing on the chain says where they belong.

**Tests.** `TestABoundPasskeySignsOnlyAtItsOrigin`, `TestAPasskeySignsOnlyAtItsOriginAndAnOldOneCanBeBound`, `TestABoundPasskeyWaitsForFormat5`.

## The fix's own bug

A model that tested the upgrade had a faulty follower pass on a transaction with the new kind of key, under format 4. The new validators ordered and rejected it, and 4d36357a, which cannot parse that batch, stood below the height for good.
Refusing the form at the door binds only honest nodes. So until format 5 is announced, the lanes take such a batch for malformed, whether it is sent, handed off, passed on by a follower or fetched for a proposal. The refusal is not remembered, and blames nobody.
No form that 4d36357a judges alike can do: the binding must be in the key's name, and it would take any other name's signature for forged.

**Test.** `TestUntilFormat5IsAnnouncedNoPeerBringsInWhatTheReleaseBeforeCannotParse`.

# One seal paid any number of times

Found by a model-run test, minutes after keys of other kinds were added, and before any release. No seal covered the section that lists those keys, but the ID did. So the sponsor of a transaction without a reference or an idempotency key could list a made-up key, and send the same seals under a new ID. Five of five applied, and the payer needed no such key itself.

**Fix.** The section is left out only if there are times, which come with a reference or an idempotency key. Otherwise the clients first work out who will seal, and list those keys before anybody signs. Refusing unused keys would not have been enough: three seals of a policy of two give three lists.

The test that no byte can change had missed it. It did not sign again as the sender, and its transaction had times.

Test: `TestASealWithoutTimesServesOneIDWhateverKeysTheSenderLists`.

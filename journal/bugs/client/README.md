# Bugs: client

<!-- Generated by journal/index. -->

- [a-cancelled-submit-said-never](a-cancelled-submit-said-never.md): A cancelled submission said that it could not settle
- [a-dead-application-stopped-every-order](a-dead-application-stopped-every-order.md): One dead application stopped every issuer's order (money-9)
- [a-forgotten-key-paid-again](a-forgotten-key-paid-again.md): The libraries paid again with a key that the network had forgotten
- [a-goaway-crashed-node](a-goaway-crashed-node.md): A paused validator crashed TypeScript programs
- [a-left-connection-ended-node](a-left-connection-ended-node.md): A connection that the TypeScript client had left could end the process
- [a-liar-showed-an-old-rejection](a-liar-showed-an-old-rejection.md): A liar ended a revocation by showing an old rejection
- [a-liar-spoke-for-pruned-heights](a-liar-spoke-for-pruned-heights.md): One node spoke for heights that the others had pruned
- [a-module-could-not-sign-a-long-transaction](a-module-could-not-sign-a-long-transaction.md): An Ed25519 key in a module could not sign over 1 KiB
- [a-new-disk-stopped-keyed-payments](a-new-disk-stopped-keyed-payments.md): One new disk stopped all keyed payments
- [a-node-hung-the-client](a-node-hung-the-client.md): One node could hang the client and the commands for good
- [a-past-time-during-a-halt](a-past-time-during-a-halt.md): `--at` failed during a halt, even for last week
- [a-round-trip-for-each-old-height](a-round-trip-for-each-old-height.md): After a change of keys, a reader took a round trip for each old height
- [a-slow-signer-could-never-pay](a-slow-signer-could-never-pay.md): A signer that took over half a window could never pay
- [a-slow-signer-held-up-all](a-slow-signer-held-up-all.md): A slow signer held up all of a Go client's payments
- [a-subdomain-spent-with-a-passkey](a-subdomain-spent-with-a-passkey.md): A page on a subdomain could spend with a passkey (outside-4, outside-5)
- [an-order-skipped-an-application-in-silence](an-order-skipped-an-application-in-silence.md): An issuer's order skipped an application in silence
- [browser-ran-out-of-connections](browser-ran-out-of-connections.md): In a browser, one hung application stopped all the others
- [cursor-ended-a-subscription](cursor-ended-a-subscription.md): One cursor ended a TypeScript subscription for good
- [dead-node-was-called-a-liar](dead-node-was-called-a-liar.md): The Go client called a true certificate invalid when its node died
- [eight-liars-ended-a-payment](eight-liars-ended-a-payment.md): Eight small validators could end a payment as unfunded
- [endless-empty-pages](endless-empty-pages.md): One node kept `reference` paging without end
- [endpoints-of-the-start](endpoints-of-the-start.md): A client kept the endpoints of its start
- [evidence-filled-typescripts-memory](evidence-filled-typescripts-memory.md): One reply froze or ended a TypeScript program
- [go-kept-a-disproved-certificate](go-kept-a-disproved-certificate.md): The Go client kept a certificate that it could refute
- [half-a-character-made-two-keys-one](half-a-character-made-two-keys-one.md): Half a character made two idempotency keys one
- [large-links-never-arrived](large-links-never-arrived.md): A large link never reached a client behind a slow line
- [late-link-and-the-floor](late-link-and-the-floor.md): A late link lowered TypeScript's floor of reads
- [new-client-missed-a-lapse](new-client-missed-a-lapse.md): A new client never learnt that saved bytes had lapsed
- [null-detail-ended-the-client](null-detail-ended-the-client.md): One reply of a node ended the client's process
- [one-liar-ended-a-payment](one-liar-ended-a-payment.md): One node's word made the client give a payment up as unfunded
- [one-node-forged-a-query](one-node-forged-a-query.md): One node could forge a named query, a dry run or an ABCI read
- [one-node-shortened-a-history](one-node-shortened-a-history.md): One node could shorten a history, forge a row, or show a new client the past
- [one-nodes-row](one-nodes-row.md): One node's row decided about references and keys
- [one-url-stopped-every-client](one-url-stopped-every-client.md): One operator's malformed URL kept every client from starting
- [past-quorum-forged-a-reference](past-quorum-forged-a-reference.md): A past quorum forged the fate of today's reference
- [reference-missed-a-known-fate](reference-missed-a-known-fate.md): `reference` missed fates that were known
- [references-ended-in-limbo](references-ended-in-limbo.md): Payments with references ended in limbo
- [retired-keys-forged-their-time](retired-keys-forged-their-time.md): Retired keys could forge any height of their time
- [searches-for-links-piled-up](searches-for-links-piled-up.md): A second of lies stalled a Go client's subscriptions for minutes
- [send-said-that-nothing-was-under-way](send-said-that-nothing-was-under-way.md): TypeScript's `send` said that nothing was under way
- [signing-by-an-old-height](signing-by-an-old-height.md): A client could sign for heights that were pruned, and never learn the fate
- [terms-waited-for-a-link-that-had-come](terms-waited-for-a-link-that-had-come.md): `Terms` went on waiting for a link that had come
- [three-late-nodes-in-a-row](three-late-nodes-in-a-row.md): A read that drew three late nodes in a row took over 700 ms
- [time-below-a-gap](time-below-a-gap.md): A time below an archive's gap was called pruned
- [two-members-could-not-trade](two-members-could-not-trade.md): Two members with scopes could not trade
- [typescript-began-a-megablock-again](typescript-began-a-megablock-again.md): TypeScript began a large megablock again when a later page failed
- [typescript-did-not-sign-anew](typescript-did-not-sign-anew.md): TypeScript did not sign anew after an expired receipt
- [typescript-fed-a-starved-validator](typescript-fed-a-starved-validator.md): The TypeScript client sent to a validator that was short of CPU
- [typescript-had-no-receipt-in-a-halt](typescript-had-no-receipt-in-a-halt.md): TypeScript got no receipt and no named height while the chain stood
- [typescript-references-went-stale](typescript-references-went-stale.md): A paused validator made TypeScript's references stale
- [typescript-sent-after-its-timeout](typescript-sent-after-its-timeout.md): TypeScript sent a payment long after its timeout
- [typescript-sponsor-sealed](typescript-sponsor-sealed.md): A sponsor who used TypeScript sealed away its own money
- [typescript-twins-of-go-bugs](typescript-twins-of-go-bugs.md): Four more faults of the TypeScript client
- [typescript-verified-an-undecided-block](typescript-verified-an-undecided-block.md): The TypeScript client verified a megablock that was never decided
- [unknown-application-was-final](unknown-application-was-final.md): A refusal for an unknown application was taken as final
- [used-reference-called-absent](used-reference-called-absent.md): A reference's use that could not be shown was called absent
- [void-link-was-kept](void-link-was-kept.md): A client kept an amendment that a recovery had voided
- [watches-took-a-pages-connections](watches-took-a-pages-connections.md): Watches took all of a page's connections, and hung on a silent one
- [woken-validators-used-up-the-tries](woken-validators-used-up-the-tries.md): Validators that had just woken used up a payment's tries

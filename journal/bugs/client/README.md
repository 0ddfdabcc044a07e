# Bugs: client

<!-- Generated by journal/index. -->

- [a-left-connection-ended-node](a-left-connection-ended-node.md): A connection that the TypeScript client had left could end the process
- [a-node-hung-the-client](a-node-hung-the-client.md): One node could hang the client and the commands for good
- [new-client-missed-a-lapse](new-client-missed-a-lapse.md): A new client never learnt that saved bytes had lapsed
- [null-detail-ended-the-client](null-detail-ended-the-client.md): One reply of a node ended the client's process
- [one-liar-ended-a-payment](one-liar-ended-a-payment.md): One node's word made the client give a payment up as unfunded
- [signing-by-an-old-height](signing-by-an-old-height.md): A client could sign for heights that were pruned, and never learn the fate

# Bugs: evm

<!-- Generated by journal/index. -->

- [a-call-named-the-next-block](a-call-named-the-next-block.md): A call at `latest` gave the old state under the next block's number
- [a-call-read-its-slots-one-by-one](a-call-read-its-slots-one-by-one.md): A call of 300 slots never answered from a node 40 ms away
- [a-deposit-ignored-the-checksum](a-deposit-ignored-the-checksum.md): `deposit` paid to an address whose checksum is wrong
- [a-dropped-transaction-paid](a-dropped-transaction-paid.md): Transactions that the gateway called dropped had paid, or paid later
- [a-frozen-holder-left-through-an-instance](a-frozen-holder-left-through-an-instance.md): A frozen holder passed its tokens to a friend inside an instance
- [a-list-was-walked-by-guesses](a-list-was-walked-by-guesses.md): A call that walked a list was up to twelve times slower
- [a-lone-node-left-entries-out](a-lone-node-left-entries-out.md): One node that left entries out made calls answer from a state that never was
- [a-paid-bundle-was-not-sent](a-paid-bundle-was-not-sent.md): A bundle that had paid was reported as "not sent", and a rejected one could pay later
- [a-repeat-undid-a-cancellation](a-repeat-undid-a-cancellation.md): A repeat of a replaced payment threw out its replacement, and paid
- [a-scoped-gateway-relayed-no-bundle](a-scoped-gateway-relayed-no-bundle.md): A gateway with the documented scope relayed no bundle
- [a-second-gateway-called-a-bundle-rejected](a-second-gateway-called-a-bundle-rejected.md): A second gateway with the same key called a paid bundle rejected
- [a-subscriber-lost-its-logs-in-silence](a-subscriber-lost-its-logs-in-silence.md): A WebSocket subscriber that stalled for ten seconds lost all later logs, and was never told
- [a-transaction-waited-behind-no-gap](a-transaction-waited-behind-no-gap.md): An acknowledged transaction waited behind a gap that was not there
- [a-transfer-of-zero-failed-a-transaction](a-transfer-of-zero-failed-a-transaction.md): A stranger failed others' transactions with any frozen address
- [an-exported-token-had-no-decimals](an-exported-token-had-no-decimals.md): Statements showed an exported token a million times too large
- [an-idle-gateway-lost-minutes](an-idle-gateway-lost-minutes.md): A gateway that was down for a second was beyond the retention
- [answers-took-gigabytes](answers-took-gigabytes.md): A few requests for logs took gigabytes
- [odd-legs-ended-every-gateway](odd-legs-ended-every-gateway.md): An issuer's order, or a `tick` with a stray byte, ended every gateway
- [padding-starved-an-inner-call](padding-starved-an-inner-call.md): The clients' padding starved an inner call, so a bundle paid and did half of its work
- [send-ran-in-a-bundle](send-ran-in-a-bundle.md): Before charter format 4, `send` ran in a bundle
- [the-actor-kept-money](the-actor-kept-money.md): Any client of a gateway could take what a bundle had left with its actor
- [the-upgrade-changed-an-instances-schema](the-upgrade-changed-an-instances-schema.md): The upgrade changed an instance's schema before the vote
- [tips-could-never-be-spent](tips-could-never-be-spent.md): A gateway's tips could never be spent
- [tools-could-not-send-without-a-coin](tools-could-not-send-without-a-coin.md): Foundry and Hardhat could not send to an instance without a coin

# Bugs: command

<!-- Generated by journal/index. -->

- [a-liar-made-status-succeed](a-liar-made-status-succeed.md): One liar could make megablock status succeed during an outage
- [a-node-drew-on-the-terminal](a-node-drew-on-the-terminal.md): A node could draw on the user's terminal
- [account-funded-twice](account-funded-twice.md): An account that was funded twice made a supply that nobody held
- [commands-replaced-keys](commands-replaced-keys.md): init, genesis and testnet could replace a key or a genesis
- [dev-deleted-keys](dev-deleted-keys.md): dev deleted keys that it had not made
- [failed-init-could-not-be-repeated](failed-init-could-not-be-repeated.md): An init that had failed could not be repeated
- [query-printed-another-value](query-printed-another-value.md): megablock query printed another value than an ABCI application had stored
- [seen-height-not-synced](seen-height-not-synced.md): A power loss could lower the height that the command had seen
- [status-waited-for-a-refusal](status-waited-for-a-refusal.md): `status --wait` waited for ever on a healthy node with TLS or members
- [tx-doubted-a-refusal](tx-doubted-a-refusal.md): megablock tx said that a bundle might yet settle which never could
- [tx-misreported](tx-misreported.md): megablock tx misreported what a transaction did

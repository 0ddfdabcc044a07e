# Bugs: command

<!-- Generated by journal/index. -->

- [a-liar-made-status-succeed](a-liar-made-status-succeed.md): One liar could make megablock status succeed during an outage
- [a-node-drew-on-the-terminal](a-node-drew-on-the-terminal.md): A node could draw on the user's terminal
- [a-slow-name-server-failed-commands](a-slow-name-server-failed-commands.md): A slow name server failed commands, whatever their timeout
- [abci-bytes-read-as-a-call](abci-bytes-read-as-a-call.md): The bytes for an ABCI application were read as a call of the kit
- [account-funded-twice](account-funded-twice.md): An account that was funded twice made a supply that nobody held
- [amend-announced-a-lost-motion](amend-announced-a-lost-motion.md): `amend` called a change announced when another motion had passed
- [amend-counted-a-validator-that-does-not-vote](amend-counted-a-validator-that-does-not-vote.md): `amend` counted a validator that did not vote
- [amend-dropped-its-idempotency-key](amend-dropped-its-idempotency-key.md): `amend --key` dropped `--idempotency-key`
- [amend-dry-run-voted](amend-dry-run-voted.md): `amend --dry-run` cast the vote
- [amend-voted-without-a-key](amend-voted-without-a-key.md): `amend --motion` voted although its help said that it would send nothing
- [application-beside-its-node](application-beside-its-node.md): An application that was run by hand got other settings than from its node
- [charge-left-out-a-row](charge-left-out-a-row.md): The charge that was shown left out the price of a row
- [commands-replaced-keys](commands-replaced-keys.md): init, genesis and testnet could replace a key or a genesis
- [corrected-config-was-not-seen](corrected-config-was-not-seen.md): `comet-rpc` and `statement` never saw a corrected config
- [dev-deleted-keys](dev-deleted-keys.md): dev deleted keys that it had not made
- [dust-left-a-statement-unreconciled](dust-left-a-statement-unreconciled.md): A stranger's dust left a statement unreconciled
- [encrypting-left-the-plain-key](encrypting-left-the-plain-key.md): `keys encrypt` left the plain key, and passphrases failed for false causes
- [failed-init-could-not-be-repeated](failed-init-could-not-be-repeated.md): An init that had failed could not be repeated
- [far-deadline-stopped-readers](far-deadline-stopped-readers.md): A stranger's far deadline stopped an account's index and feed
- [file-outlasted-the-year-9999](file-outlasted-the-year-9999.md): `--prepare --json` wrote a file, and then failed to print it
- [floor-saved-at-exit](floor-saved-at-exit.md): A command read below what `history --follow` had shown
- [following-several-accounts-from-0](following-several-accounts-from-0.md): Following several accounts from 0 failed once a height was pruned
- [forgotten-key-was-sent-again](forgotten-key-was-sent-again.md): The command sent a forgotten idempotency key again
- [gaps-in-never-and-slips](gaps-in-never-and-slips.md): Gaps in the fixes for "never" and for slips
- [help-passed-for-a-payment](help-passed-for-a-payment.md): A value of `-h` passed for a payment
- [index-and-the-style-of-dates](index-and-the-style-of-dates.md): Another `DateStyle` stopped the indexer, and an escape in its URL was refused
- [index-behind-a-pooler](index-behind-a-pooler.md): The indexer failed behind PgBouncer
- [index-in-another-encoding](index-in-another-encoding.md): Memos were garbled in a database that is not UTF-8
- [index-kept-void-heights](index-kept-void-heights.md): The index kept a void payment, and skipped a real one
- [index-of-accounts-and-void-heights](index-of-accounts-and-void-heights.md): An index of accounts ran on through a voiding, and a sound one was called void
- [index-off-the-search-path](index-off-the-search-path.md): A schema of the user's name made the indexer abandon its index
- [indexer-and-lost-connections](indexer-and-lost-connections.md): Three ways in which PostgreSQL's faults stopped the indexer
- [indexer-did-not-wait-at-its-start](indexer-did-not-wait-at-its-start.md): The indexer did not wait at its start
- [indexer-hung-on-a-frozen-database](indexer-hung-on-a-frozen-database.md): The indexer hung on a frozen PostgreSQL
- [indexer-kept-an-old-schema](indexer-kept-an-old-schema.md): A running indexer wrote the old schema's names
- [indexer-quit-as-pruned](indexer-quit-as-pruned.md): The indexer exited as pruned while its archive restarted
- [indexer-quit-at-a-failover](indexer-quit-at-a-failover.md): The only indexer blamed another at a failover
- [init-on-a-full-disk](init-on-a-full-disk.md): An init that a full disk had interrupted could not be repeated
- [install-of-a-missing-program](install-of-a-missing-program.md): `amend install` did not check that anyone has the program
- [issuers-decimals](issuers-decimals.md): An asset with two decimals was shown 10,000 times too small
- [joint-account-taken-for-a-key](joint-account-taken-for-a-key.md): `keys join` took an account of several keys for a key
- [key-hid-a-policy](key-hid-a-policy.md): A key hid a policy of the same name
- [mistyped-council](mistyped-council.md): `amend` gave the council to a mistyped address
- [negative-numbers-were-text](negative-numbers-were-text.md): In SQLite, -500 was greater than 100
- [never-of-abci-bytes](never-of-abci-bytes.md): The command said "never" of ABCI bytes that anyone could still apply
- [never-without-evidence](never-without-evidence.md): Commands said "never" of payments that had applied, or could
- [power-for-a-validator-without-its-signer](power-for-a-validator-without-its-signer.md): `amend` gave a third of the power to a validator that could not sign
- [query-printed-another-value](query-printed-another-value.md): megablock query printed another value than an ABCI application had stored
- [receipt-credited-a-copy](receipt-credited-a-copy.md): `receipt` exited with 0 for a rejected copy
- [revoked-file-paid](revoked-file-paid.md): A revoked file paid once its key was forgotten
- [right-ledger-config-was-refused](right-ledger-config-was-refused.md): `amend` refused every right config of a ledger with assets
- [seal-went-into-a-pipe](seal-went-into-a-pipe.md): `sign` showed a seal that it had not kept
- [seen-height-not-synced](seen-height-not-synced.md): A power loss could lower the height that the command had seen
- [sign-only-used-a-replaced-key](sign-only-used-a-replaced-key.md): `--sign-only` signed with a key that had been replaced
- [singles-only-taken-for-abci](singles-only-taken-for-abci.md): The command took every singles_only application for an ABCI one, and conform began below its rules
- [small-slips](small-slips.md): Four smaller slips in what users type
- [statement-cut-by-the-timeout](statement-cut-by-the-timeout.md): The network's timeout cut a long statement short
- [statement-lacked-a-holding](statement-lacked-a-holding.md): A reconciled statement left out a bond
- [statement-lacked-rows-that-cancel](statement-lacked-rows-that-cancel.md): A statement was reconciled although movements were gone
- [statement-outside-the-index](statement-outside-the-index.md): A statement gave another time's balance
- [statement-showed-anothers-reference](statement-showed-anothers-reference.md): A statement showed another party's reference on a debit
- [status-and-init-slips](status-and-init-slips.md): Three slips of `status` and `init`
- [status-waited-for-a-refusal](status-waited-for-a-refusal.md): `status --wait` waited for ever on a healthy node with TLS or members
- [stranger-wrote-into-an-index](stranger-wrote-into-an-index.md): A stranger wrote a rejection of a bank's key into the bank's index
- [tx-doubted-a-refusal](tx-doubted-a-refusal.md): megablock tx said that a bundle might yet settle which never could
- [tx-misreported](tx-misreported.md): megablock tx misreported what a transaction did
- [unset-variable-paid](unset-variable-paid.md): An unset variable swallowed `--dry-run`, or dropped `--not-before`
- [upgrade-stopped-the-index](upgrade-stopped-the-index.md): Upgrading or retiring an application stopped the index for good
- [watch-did-not-raise-the-floor](watch-did-not-raise-the-floor.md): A read fell below what an index of accounts had shown

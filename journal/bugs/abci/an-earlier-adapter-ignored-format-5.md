# An adapter of 4d36357a ignored format 5, and one transaction stopped the chain

t-node-3, found by a model-run test of the fix for K15 and K16, before any release. A node was upgraded while its `command` still named the earlier `megablock abci`. That skips the field which tells it the format. So it applied a late Cosmos transaction that the new adapter screened out, and with neither side over two thirds, the chain stood.

The adapter's results go by the charter's format, and nothing asked whether it knew that. A new field in `Info` would not do, since other `singles_only` programs need not set one. But the earlier adapter gives a fixed release, and the new one gives another. The node now sends the earlier one no work under format 5, so only that application waits. Its status names the adapter and reports format 4, so `amend` refuses the motion without `--force`.

Test: `TestTheLastReleasesABCIAdapterRunsNothingUnderFormat5`.

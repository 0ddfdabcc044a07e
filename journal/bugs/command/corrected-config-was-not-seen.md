# `comet-rpc` and `statement` never saw a corrected config

Found by a model-run test of format 3 at 720fe602 (quay-2). The council corrected a mistyped `chain_id`. Every gateway went on giving the old one, so CosmJS signed for the wrong chain. After a correction of the ledger's config, statements failed.

**Cause.** Both read the config before the client had fetched any link, and a home saves no link that only corrects a config.

**Fix.** Both first ask over a third of the power for links. The gateway also proves the newest charter for each `status`, so one that runs during the correction follows it. That costs one more call.

**Test.** `TestTheGatewayAndAStatementGoByCorrectedConfigs`.

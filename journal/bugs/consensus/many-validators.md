# With 313 validators or more, every proposer panicked

**How it showed.** Each proposer exited at its turn with "Negative MaxDataBytes", although a genesis may have 4,096 validators.

**Found by.** The review of b06c467, with engines and a real node on a large genesis.

**Cause.** CometBFT reserves 3,358 bytes for each precommit, for its largest kind of key, and panics if the block's limit is less. The engine gave it 1 MiB.

**Fix.** It gets the larger of 1 MiB and what it reserves. The wire's own limit still bounds what is sent.

**Tests.** `TestTheLargestNetworksDecideAHeight`, `TestANodeSurvivesAGenesisOfManyValidators`.

**Cost.** None. The headers of networks of up to 312 validators are as before.

# A stranger's dust left a statement unreconciled

leads-11, found by a model-run test of 4d36357a. One unit of an asset whose schema is not in the charter made the payee's whole statement `"reconciled": false`.

A doubt of the asset's decimals counted as a doubt of the movements, which are proven in the smallest unit. Such an asset is now shown in that unit, as `units of NAME`, with a warning, and the statement stays reconciled. So no amount rests on one node's word any more.

Test: `TestTheBooksEqualAModelAcrossAnInstallAnUpgradeMovesAndAFailover`, whose check of that case now demands the exact amount in place of the doubt.

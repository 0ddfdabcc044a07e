# A start did not sync all the secrets of a restored backup

**Found by.** A model's reading of the code, in a test of the operator's tools (beside lever-2). No loss was staged.

**How it showed.** After a restore and a loss of power, the waiting keys, a pass or the API's TLS files could be empty. The handbook's backup also left out `succession.pem`.

**Cause.** A start synced only the configuration, the genesis and `keys/`.

**Fix.** It syncs those others too, but no TLS file that is named by a path outside the home, or an absolute one. The backup has `succession.pem`.

**Cost.** A few more syncs at a start.

**Test.** `TestAStartSyncsEachSecretOfARestoredBackup`.

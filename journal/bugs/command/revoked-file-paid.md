# A revoked file paid once its key was forgotten

Found by a model-run test of the guide. That said to revoke a sealed file by using its idempotency key for anything else. The network has never seen the file, so it kept the key only for that other use, and the file paid eleven minutes later.
A file that was due in over five days could not be revoked at all, since a key lives for a week at most.

- `revoke FILE`, `Client.Revoke` and TypeScript's `revoke` send the node leg `revoke` with the file's own deadline. Its key may live for 100 days, and no client makes or seals a file with a key that lasts for over 90. A year's minutes would cost more than the default public quota holds.
- The leg is always rejected. One that applied would have made `payment` say "paid".
- A revocation that is a duplicate is not enough by itself: a bundle that holds the key can expire and give it back. The clients wait for that, and send again.
- The command's own keys now last for five days, which covers every file that it prepares without `--not-before`. So a payment that is first prepared and then made online is not made twice. `--prepare` refuses a key that has been used.

No rule of ordering can protect a file from a library call that uses its key under an earlier deadline, since nothing of the file is on the chain.

Tests: `TestAFileNeverRunsOnceItIsRevoked`, `TestARevokedFileNeverPays`, `TestAFileDoesNotPayAfterTheCommandHasUsedItsKey`.

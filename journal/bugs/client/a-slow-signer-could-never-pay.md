# A signer that took over half a window could never pay

A model found outside-3 at 4d36357a. An external key that answered after 40 s was asked four times, and each signature had expired when it was made. The command's `--timeout` ran out meanwhile.

The expiry is fixed before the signer is asked. After a lapse, both clients now put it off by as many heights as the last signing took, so such a signer is asked twice. If it is quicker the second time, Go waits until the expiry is within the window, and TypeScript sends until it is.
The command's timeout stands still while a key that is not a plain one signs, or a person types its passphrase.

A later first expiry for every `Signer` was rejected. It would not reach the two minutes that are allowed, and would delay every lapse and every bundle's expiry for quick signers.

Tests: `TestASignerThatTakesLongerThanAWindowPays` and `TestTheTimeoutDoesNotCountASignersTime`.

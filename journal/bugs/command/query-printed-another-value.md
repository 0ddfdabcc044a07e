# megablock query printed another value than an ABCI application had stored

**How it showed.** The stored bytes `0402aabb` were printed as `0xaabb`, exactly as the value `aabb` is, and also with `--json`. The API had them right.

**Found by.** A tester of the clients, with real processes.

**Cause.** The command read every answer as the kit's values if it could, whatever the application.

**Fix.** It does so only if the question was in the kit's encoding, and never for a `singles_only` application. The legs that `tx` and `block` print follow the same rule.

**Tests.** `TestAValueOutsideTheKitsEncodingIsShownAsItIs` and `TestAnABCIApplicationsBytesAreNeverShownAsACall`. The fix costs nothing.

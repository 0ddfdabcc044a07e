# A node that had to be upgraded was told to empty its data

**Found by** a model that tested an upgrade with real processes.

**How it showed.** A node exited because it could not follow a new charter. It then advised a check of the disk, and to empty the data directory if that repeated.

**Cause.** That error got the advice for any failure of a store.

**Fix.** It now says to install the network's release, and to delete nothing.

**Test.** `TestANodeThatMustBeUpgradedIsNotToldToEmptyItsData`.

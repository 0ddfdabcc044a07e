# An init that a full disk had interrupted could not be repeated

**How it showed.** The second `init` refused the home as taken.

**Found by.** An earlier model-run test or reading. It was on the list of known bugs at 5083a1bd (K106).

**Cause.** The first had left its keys.

**Fix.** After an error of the disk, `init` removes the files that it has itself created in a vacant home. One that is killed still leaves them.

**Tests.** `TestInitCanBeRepeatedAfterItsDiskHasFilled`.

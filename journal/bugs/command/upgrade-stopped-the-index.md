# Upgrading or retiring an application stopped the index for good

Found by a model-run test at 5083a1bd (books-5).

No node had the charter's schema any more, and the indexer waited for it.

**Cause.** A node passes on only what its running copy says.

**Fix.** Commands use the home's copy if that has the charter's hash. Failing that, the indexer warns after ten tries, numbers the fields, and asks again each minute. Rows that it has numbered stay so.
The steps of an upgrade now include the new hash.

**Test.** `TestASchemaThatNoNodeHasDoesNotStopTheIndex`.

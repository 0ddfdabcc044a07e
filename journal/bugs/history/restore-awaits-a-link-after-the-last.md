# A restore waited for a link that did not exist

**How it showed.** A wiped validator stayed at height 0 until the next amendment.

**Found by.** A model-run test of the operator's tools at 5083a1bd (operator-5).

**Cause.** It tested whether a link was lacking, and then counted its links. Another task added the last in between.

**Fix.** It counts first.

**Cost.** None.

**Tests.** `TestNoLinkAfterTheLastIsAskedFor`.

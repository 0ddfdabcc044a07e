# An earlier build called this one's history damaged, and advised emptying it

**How it showed.** Started on data that this build had written, it said "malformed encoding", and then to empty the directory if that repeated.

**Found by.** The record does not say who found it; it showed when an earlier build was started on this one's data.

**Cause.** History's layout and summaries have gained fields, and those builds give that advice whenever a store does not open.

**Fix.** They do check the marks of the genesis first, and refuse any but their own. So this build leaves a second one, `data/genesis-newer-format`. An earlier build then stops before it opens a store or starts an application,
says that the data "belongs to genesis newer-format", and advises no deletion.

**Test.** `TestTheDataStopsAnEarlierBuildAndNotThisOne`. We also started a real earlier build on such a home, with the mark and without.

**Cost.** The message is odd. It also stops the few builds that have the new fields and not the mark.

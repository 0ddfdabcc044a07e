# A validator that was removed and added again with its keys never voted

**Found by** a model-run test of the operator's tools at 720fe602 (spanner-8).

**How it showed.** It had power under its new name, kept the old one in its status, and `status --wait` passed. One more restart ended that.

**Cause.** A node took its slot from the charters that it had at its start.

**Fix.** It opens itself again once a charter gives its key another slot, and the old one has ended.

**Test.** `TestAValidatorThatIsAddedAgainWithItsKeysVotes`.

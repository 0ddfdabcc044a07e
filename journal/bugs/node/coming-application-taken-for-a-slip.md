# The section for a coming application kept every node from starting

**How it showed.** With `[applications.ledger2]` added before the vote, as the handbook asks, killed validators exited with "correct it to ledger".

**Found by.** A model-run test of the operator's tools at 5083a1bd (tools-4).

**Cause.** A guess that the name was a slip was fatal, and only at a start.

**Fix.** The guess is a warning in the status. So a node with a real slip now starts, and runs the built-in application in place of the one that was meant.

**Tests.** `TestANodeStartsWithAnApplicationThatIsYetToBeAdded`, which used to demand the refusal.

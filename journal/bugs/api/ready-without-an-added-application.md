# A node was ready without an application that the council had added

**Found by.** A model-run test of the operator's tools at 5083a1bd (operator-7).

**How it showed.** Four machines were replaced in turn without that application's program. `status --wait` passed on each, and its state was lost.

**Cause.** An added application was excused until its process had answered in this run, however long it had run on the chain.

**Fix.** It is excused only while no manifest has given its root, and never in a check that names it.

**Cost.** A node whose operator has not installed it becomes unready once a quorum runs it. It still votes, and `/readyz?applications=` still passes for the others.

**Test.** `TestApplicationsAreAddedUnderLoad`, which used to demand the wrong answer.

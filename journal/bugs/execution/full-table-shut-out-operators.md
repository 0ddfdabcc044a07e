# A full table of rows shut out operators with offline keys

**Found by** a model-run test of the core at 720fe602 (tally-3).

**How it showed.** A prepared vote was `table_full`, and a rotation left the new node key without a rate. Nothing could undo either.

**Cause.** A reference needs a row. Operators had none, and no row was kept back for them.

**Fix.** Under charter format 3, each charter gives its operators rows. They, a nominee and new node keys may have 4,096 beyond the first `max_rows`, of which node keys get half.
At first they counted from the limit in force. A model-run test of that fix lowered the limit below the table's size, which shut them out again (mallet-1).

**Cost.** With a full table, the 2,049th new node key gets no rate.

**Tests.** `TestAFullTableShutsOutNobodyWhoGoverns` and `TestAClosedTableShutsOutNoNominee`.

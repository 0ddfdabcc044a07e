# A node that was behind said for good that an installed application did not exist

**Found by** a model-run check of clients' records at 5083a1bd (record-1).

**How it showed.** A validator that was cut off during an `install` answered `UNKNOWN_APPLICATION` with `RETRY_NEVER`, even for a height at which the client had a receipt from that application.

**Cause.** It looked the name up in its own charters before it checked its standing or the height. Admission also called an application unknown that had been announced and had yet to start.

**Fix.** A name is unknown only on a node that is current and has the request's height. Otherwise the answer is `CATCHING_UP` or `HEIGHT_NOT_REACHED`. So a misspelt name is not reported by a node that is behind.

**Test.** `TestOnlyANodeThatKnowsDeniesAnApplication`.

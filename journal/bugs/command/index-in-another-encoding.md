# Memos were garbled in a database that is not UTF-8

Found by a model-run test at 5083a1bd (books-12).

"Zürich" became "ZÃ¼rich" in LATIN1, and one memo stopped the index in EUC_JP.

**Cause.** The connection named no encoding.

**Fix.** It names UTF-8, and refuses a database in any encoding but that or SQL_ASCII. An index in such a database must be built anew.

**Test.** `TestPostgreSQLAsPeopleSetItUp`.

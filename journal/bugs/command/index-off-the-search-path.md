# A schema of the user's name made the indexer abandon its index

Found by a model-run test at 5083a1bd (books-13).

It began a second index there, and views on the first stood still.

**Cause.** It looked for its tables only in `current_schema()`.

**Fix.** It goes by the whole search path, as its other statements do.

**Test.** `TestPostgreSQLAsPeopleSetItUp`.

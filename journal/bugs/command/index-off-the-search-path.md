# A schema of the user's name made the indexer abandon its index

Found by a model-run test at 5083a1bd (books-13).

It began a second index there, and views on the first stood still.

**Cause.** It looked for its tables only in `current_schema()`.

**Fix.** It goes by the whole search path, as its other statements do.

**Test.** `TestPostgreSQLAsPeopleSetItUp`.

## A table of the same name

A model-run test of that fix (folio-1) gave the user's schema a table named `movements`. It silently took all later rows, while the progress went on.
Each write, and each reading of the progress, now fails if the search path hides one of the tables beside `progress`. That costs a query of the catalog for each commit.
Test: `TestNoTableOfTheUsersPassesForOneOfTheIndex`.

# Another `DateStyle` stopped the indexer, and an escape in its URL was refused

Found by a model-run test at 9270abea (jetty-2 and jetty-4). Both came with fixes since 5083a1bd.

With a `DateStyle` other than ISO, a restarted indexer stood for good, and every statement failed. Since the fix for poolers, results come as text, in the session's style. The connection now asks for ISO.
Test: `TestPostgreSQLAsPeopleSetItUp`.

`--database` refused a URL with two escapes in a row, such as `%C3%A4`, which the check of paths took for a variable of Windows. That check now passes over URLs.
Test: `TestTheEscapesOfADatabasesURLAreNoVariables`.

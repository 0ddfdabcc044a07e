# A result depended on the release of Go that built the application

**How it showed.** By reading, and then in a test. Two reasons quoted the sender's text with `%q`, which escapes a character only if Go's Unicode tables lack it. Reasons are hashed, so one transaction with a new emoji
would split builds by two releases. The split itself was not run.

**Found by.** The review of b06c467, by reading the applications, and then with a test.

**Fix.** They use `%+q`, which escapes all but ASCII. Nothing else in the applications or the rules consults those tables. The kit only lowers the names of fields, which are the author's constants. The guide, the kit's documentation and the protocol now warn authors.

**Tests.** `TestAReasonDoesNotDependOnTheUnicodeTablesOfGo`, and `TestNoRuleConsultsTheUnicodeTables`, which searches the source.

**Cost.** Those two reasons have changed for text beyond ASCII.

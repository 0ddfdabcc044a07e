# In SQLite, -500 was greater than 100

Found by a model-run test at 5083a1bd (leads-8).

`fields->>'profit' > 100` held for -500.

**Cause.** A negative integer is text in the kit's encoding, and was quoted in the JSON.

**Fix.** It is a number wherever the schema says `integer`. Rows from before keep their quotes.

**Test.** `TestANegativeIntegerIsANumberInSQL`.

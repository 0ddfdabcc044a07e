# The page said "Verified" of what it had not read

Found by a model that used the page of 4d36357a in Chromium.

| ID | What it showed | Cause and fix |
|---|---|---|
| page-1 | No yen for an account that held some, under "Verified" | It looked in the history only for names such as `bonds-XS2`. It now also takes each argument that the schema calls an asset, and warns if a schema cannot be read. |
| page-2 | A verified "no such key" for a query that its application had refused | The refusal was swallowed. It now is only if the schema has a table that takes the question. |
| page-3 | One error 21 times, and "Verified" | The mark covered only the reads that had succeeded. It now needs all, and each application's error is shown once. |
| page-5 | "pending" for good | The view never asked again. |
| page-8 | 100 as 001, beside a memo with U+202E | Only some texts were escaped. The one function that makes text nodes now escapes every character that reorders text. |

Test: `TestThePageCallsOnlyWhatItHasProvenVerified`.

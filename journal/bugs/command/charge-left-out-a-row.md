# The charge that was shown left out the price of a row

Found by a model-run test at 5083a1bd (leads-4).

A sponsored first reference showed a charge of 311, and `account open` one of 223. Each took 10,000,000 more, for the row.

`Price` and `Charge` now include the rows that `open` buys. Under charter format 2, no receipt shows whether a reference or a `lock` has opened one. So `tx` looks at the row while it sends, and a dry run before, and they add the price if there was none.
`receipt` cannot know, and shows the price as a second figure, as `tx` does if its look came too late. It costs a payment with a reference one more call, beside the submission.

Under [format 3](../../decisions/format-3.md) the receipt proves that charge, and both clients add it. TypeScript's `price` and `charge` now have the rows of `open` too.

Tests: `TestAReceiptShowsWhatItsRowCost`, `TestTheChargeForARowOutlastsAWaitAndARestart` and `TestAChargeIncludesTheRowsThatWereBought`.

A model-run test of format 3 found two more (tally-1 or quay-1, and quay-3). A reference far above 2^63 is charged and then rejected as `unsupported`, which both clients took for free. They now go by the reason's first words, which are part of the result.
And the page showed the charge of an earlier format's height without the row. It now says that a row may have cost more, by TypeScript's `showsRows`.

Tests: `TestAChargeFollowsTheCharterOfTheHeightThatOrdered`, `TestThePageSaysThatAChargeBeforeFormat3MayLackARow`, and `TestTypeScriptSettlesAndFollowsTheValidators`, which compares the charge with what the account loses.

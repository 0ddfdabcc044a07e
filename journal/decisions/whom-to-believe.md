# Whom to believe is decided once

A model's reading of 4d36357a found seven places in the Go client that decided when an answer without proof counts, and as many in TypeScript. "Archive" meant "a node that the user has named" in some, and "any endpoint without power" in others.
That explained pay-2, pay-9, pay-10 and record-3.

One pure rule now takes who has said what, and returns the basis for a claim and how much longer to ask: `client/belief.go` and `net/belief.ts`. Both run the cases of `client/testdata/belief.txt`.
Rows, queries, pages, searches, watches, syncs and past certificates all go by it. The loops that ask stay apart, since one hedges, one streams and one asks all at once. TypeScript's `findNewest` and its sync still count for themselves.

| Choice | Other option | Why |
|---|---|---|
| An unconfirmed page is an error. | A flag on the page, as before | Three callers of three ignored the flag. |
| `Agreement` keeps its two values. | A third, for archives | Programs compare with `OfEndpoints`, and no caller needs the difference. |
| A named archive alone can say "not paid". | Ask the validators too, though the user has not named them | The guide tells a payer to ask an archive, a member may reach nothing else, and that archive's word already lets `tx` send. Beside validators it speaks only for what they have pruned. |
| A page that asks for the oldest height is shortened to what enough nodes keep. | Fail as pruned | One liar could then end every new feed, by a first page that ends at height 1. |
| That height is the lowest which a third reaches, among all that answer. | The highest among the first third to answer | A liar that names the tip would have the reader skip everything. |

A validator that keeps more than the others is no longer believed for those heights, unless it is the only endpoint. Queries had that rule already.

# A reference's use that could not be shown was called absent

Found by a model-run test of the connectors at 35f00689 (edges-3, edges-4 and edges-8).

TypeScript's `reference` said that nothing had used a number, if its height was pruned, or if a leg had rejected the transaction with a code that ordering gives too. Before charter format 3 the reference's history leaves those out, and only the Go client looked further.
It now asks over a third for the account's row. If that has the number, it searches the account's history as the Go client does, and otherwise throws `Unanswered`. That costs an unused number a call to each endpoint.

The Go client dropped an archive's entry that [only past validators certify](retired-keys-forged-their-time.md), and said that there was no receipt. It now says why it is undecided, and names the transaction. It stays undecided.

Tests: `TestAUseThatCannotBeShownIsNotCalledAbsent` and `TestTypeScriptFindsAReferenceThatALegHasRejected`.

# A member read its rivals' holdings from a page of an index (money-6)

A model found it. A member issued bonds whose names sort beside its rivals', and read the pages of the registry's sorted index. Dry runs then gave a rival's amount.

**Cause.** A scope showed any record with one of its accounts anywhere in the value, and a page lists 32 keys. The example credited a payee before it looked at the sender's holding, so `overflow` against `funds` bisected the payee's.

**Fix.** An account inside a list opens no record. That needs no new schema or vote. Under its rules 3 the example first checks the sender's holding.

**Cost.** An application that shares a record by listing accounts in it must name them in fields, or have the table shared.

**Tests.** `TestAnAccountInAListOpensNoRecord`, `TestTheLedgerAndEscrowHoldABond`.

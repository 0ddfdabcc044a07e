# An account that was funded twice made a supply that nobody held

**How it showed.** `megablock genesis --fund A,A` succeeded. The ledger's proven supply was then one account's funding above all that existed, for the chain's whole life.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** The ledger set the account twice, and multiplied by the length of the list.

**Fix.** The command refuses such a list. So does the ledger when it makes its first state, for a list that was written by other means.

**Tests.** `TestAGenesisFundsNoAccountTwice` and `TestTheLedgerRefusesAGenesisThatListsAnAccountTwice`.

**Cost.** One more lookup for each account at the first start. On a chain that was founded with such a list, a ledger without data no longer starts.

# An account that was funded twice made a supply that nobody held

**How it showed.** `megablock genesis --fund A,A` succeeded. The ledger's proven supply was then one account's funding above all that existed, for the chain's whole life.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** The ledger set the account twice, and multiplied by the length of the list.

**Fix.** The command refuses such a list.

**Tried in vain.** At first the ledger refused it too, for lists that were written by other means. A tester of that change showed that a chain which had been founded so could then never start a ledger without data again.
To count the account once would give such a chain another first root.

**Lists that are written by other means** (K58) still started at 5083a1bd. A validator now does not vote for the first height with one, which no replay asks of it. That costs one sort at a launch.

**Chains that were already founded so** are corrected under the ledger's rules 2. Their state does not show the repeats, so the kit counts those in the file at a start, and the first leg that applies subtracts their funds.
A mark in the application's directory spares later starts that sort. A method for the issuer was rejected, since a typed number could make a right supply wrong.

**Tests.** `TestAGenesisFundsNoAccountTwice`, `TestNoChainIsFoundedWithAnAccountListedTwice`, `TestTheSupplyCountsAnAccountThatIsListedTwiceOnce`.

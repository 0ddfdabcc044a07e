# `amend` gave the council to a mistyped address

Found by a model-run test of what users type, at 5083a1bd (outside-12).

One wrong hexadecimal digit in `set council` ended all governance, although `tx` refused to pay that address. Motions never met the guard for slips.

Every address of a motion now does, even with `--force`. Hexadecimal that the home does not know must also be a possible key, in a motion and for the operator and issuers of a genesis. That catches fifteen slips in sixteen.
`account lock` takes no such hexadecimal at all, nor without `--force` does a motion that names the council or replaces an operator. That a new council must accept is a rule of the chain, and a separate change. It costs nothing.

Tests: `TestAMistypedAddressGetsNoPower` and `TestNoSlipInAStrangersAddressBecomesTheCouncil`.

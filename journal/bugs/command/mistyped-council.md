# `amend` gave the council to a mistyped address

Found by a model-run test of what users type, at 5083a1bd (outside-12).

One wrong hexadecimal digit in `set council` ended all governance, although `tx` refused to pay that address. Motions never met the guard for slips.

Every address of a motion now does, even with `--force`. Hexadecimal that the home does not know must also be a possible key, in a motion and for the operator and issuers of a genesis. That catches fifteen slips in sixteen.
The sixteenth passed in `grant`, as an added validator's operator, with `--force`, in a genesis and in `keys/operator.address`. Now none of those, nor `account lock`, takes hexadecimal that the home does not know.
A motion also takes that of an account with a row, which no slip has. A node's own keys, which commands print, are left to the checks of readiness and possession. It costs scripts that wrote hexadecimal an edit.

Under [format 3](../../decisions/format-3.md) a new council must also accept, and the old one governs until then. That costs another 64 heights.
A model-run reading found that the old council could still `set council` at the height of the acceptance. To name itself then made it the nominee, who could take the place back, and the zero address undid an acceptance that had applied.
That is now rejected (`TestACouncilNamesNoSuccessorOnceOneHasAccepted`).

Tests: `TestAMistypedCouncilEndsNoGovernance`, `TestANomineeGovernsOnceItHasAccepted`, `TestAMistypedAddressGetsNoPower`, `TestNoSlipInAStrangersAddressBecomesTheCouncil`, `TestNoHexadecimalSlipGetsAnOfficeOrAGrant` and `TestAnOperatorsAddressCannotBeMistypedHexadecimal`.

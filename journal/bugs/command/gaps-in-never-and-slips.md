# Gaps in the fixes for "never" and for slips

Found by a model-run attempt to break [those](never-without-evidence.md) [fixes](joint-account-taken-for-a-key.md), before any release had them. Each test failed before its change.

| Find | What showed, and why | The fix | Test |
|---|---|---|---|
| payer-8 | `receipt` exited with 1 for a file whose bundle had waited until a suspension, and the file then applied. The receipt's height does not have such a transaction, and it was taken to have no reference. | The command searches the cuts of its window for it, and exits with 3 if it cannot. That can fetch a whole window of batches. | `TestTheReceiptOfASigningThatWaitedInVainDoesNotDecideItsReference` |
| payer-2 | `megablock --home $UNSET send FILE` exited with 1, since the flag had swallowed the command's name. | Where no command is found, that name anywhere on the line gives 64. | `TestAMistakeBeforeTheCommandsNameSaysNothingOfThePayment` |
| payer-5 | A repeated `amend` failed its review against the charter that it had changed itself. | With a reference it then gives the first run's receipt. Without one it gives 64 if the motion's number is past, since nothing shows which motion that was. | `TestARepeatedAmendmentIsNotJudgedByTheCharterThatItHasChanged` |
| payer-3 | The new guard refused to pay a sound account of two keys, which a home had named as one of one. The fix had caused this. | One of one is only a name. | `TestOneOfOneNamesAnAccountOfSeveralKeys` |
| payer-6 | `keys/operator.address` took mistyped hexadecimal. Among three validators no motion could pass again. | If that is no key, the node logs an error, and names no operator until the file is mended. | `TestAnOperatorsAddressCannotBeMistypedHexadecimal` |

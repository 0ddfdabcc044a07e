# Four smaller slips in what users type

Model-run tests at 5083a1bd gave these as leads, each seen once or twice: three that of what users type (outside), and the last that of the connectors.

- `init --retention 6m` kept six minutes of history, for someone who meant months. The flag now wants `6m0s`. Test: `TestARetentionCannotBeMinutesByMistake`.
- Two `sign --key` on one file at once lost a seal, since each wrote back what it had read. They now take turns, by a lock on the file. Test: `TestSignersWhoSealOneFileAtOnceLoseNoSeal`.
- `account --json` gave references as numbers, which jq 1.6 rounds. They are strings now. Test: `TestALargeReferenceIsExactInJSON`.
- `tx` joins its arguments and splits them again, so a quoted payee with a comma in it became a second payment. To refuse an argument that ends one leg and holds another was not enough: three values could still share the work. A bundle must now be all whole legs, or all single words. Test: `TestAQuotedValueCannotAddALeg`.

A test at 35f00689 added two. `--memo —dry-run`, with a typographic dash, paid: a flag's name behind any dash is now refused as a value. `--ref 7` and `sned FILE` exited with 1, and now with 64.
Tests: `TestAnUnsetVariableSendsNothing` and `TestAMistakeBeforeTheCommandsNameSaysNothingOfThePayment`.

None costs speed or availability.

# An unset variable swallowed `--dry-run`, or dropped `--not-before`

Found by a model-run test of what users type, at 5083a1bd (outside-7, outside-8, and two of its leads).

`tx --memo $note --dry-run` paid if the note was empty, and `--not-before "$due"` wrote a file that could be sent at once. `--dry-run=true --dry-run=false` paid, and `--reference` took `2027_01`.

The parser takes any next word for a value, and the commands read an empty text as a flag that was not given. An empty argument of a leg vanished, and the others moved up.

One guard now sees every value of every flag of every command, lists and switches included. It refuses an empty value but for `--memo`, and a separate one that looks like a flag. `tx` and `query` refuse an empty argument. It costs nothing.

Tests: `TestNoFlagOfAnyCommandTakesAnEmptyValueOrAnotherFlag`, which walks the tree of commands, and `TestAnUnsetVariableSendsNothing`.

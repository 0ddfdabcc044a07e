# A node could draw on the user's terminal

**How it showed.** The text of a refusal could clear the screen and show "safe to sign anew" in the command's own layout. One validator's status could conceal the alarms after it.

**Found by.** The review of b06c467, with a test of the commands.

**Cause.** Errors and the texts of a status were printed as they came.

**Fix.** Where such a text is received, in the client's errors and in the status, each character that is not printable is spelt out, new lines too. Results, errors and notes are filtered once more as they are printed.
JSON escapes the control characters that it would allow, and the coloured log spells out escape sequences.

**Tests.** `TestANodeCannotDrawOnTheTerminal`, `TestNoTextOfANodeReachesTheTerminalRaw` and `TestJSONAndLogsCarryNoEscapeSequence`.

**Cost.** A detail of several lines is shown as one. A node can still put false words inside its own error's line.

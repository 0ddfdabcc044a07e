# `--prepare --json` wrote a file, and then failed to print it

**Found by** a model that read the commands before 6fdf59ee.

**How it showed.** With an end after the year 9999, the file was written, and the command failed with an error of the JSON library.

**Cause.** RFC 3339 has four digits for the year.

**Fix.** `--prepare` refuses such an end before it writes anything.

**Test.** `TestAFileCannotLastBeyondTheYear9999`, which failed before the fix.

# `sign` showed a seal that it had not kept

Found by a model-run test at 9270abea, among jetty's small things.

`sign --key` on a prepared file that came through a pipe printed "sealed by", and exited with 0.

**Cause.** It wrote the sealed file back into the pipe, which nobody read.

**Fix.** With `--key` it refuses what is no regular file. Reading one still works.

**Test.** `TestNoSealIsWrittenIntoAPipe`.

# One reply of a node ended the client's process

**How it showed.** A node that failed a call with `{"details":[null]}` made the client panic, on a goroutine where no caller could recover.

**Found by.** The review of b06c467, in its search for extreme inputs.

**Cause.** Connect decodes that `null` to a nil detail, and the client called a method on it.

**Fix.** Such a detail is skipped, in the client and in the trial's checker.

**Tests.** `TestAnErrorWithANullDetailDoesNotEndTheClientsProcess` and `TestAnErrorWithANullDetailDoesNotCrashTheCommand`. `TestExtremeRepliesEndNoClient` sends errors of many other shapes.

**Cost.** None.

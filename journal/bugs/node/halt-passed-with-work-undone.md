# A halt exited with 0 although an application had work undone

**How it showed.** The status was 0 if an ABCI application obeyed SIGTERM without saving, if the halt gave up on a backlog after five failures, or if a signal cut the linger short after a crash. A program with other rules then stayed down. The check after an unclean stop could also spoil the files, and failed if the program had been replaced.

**Found by.** An earlier model-run test or reading. It was on the list of known bugs at 5083a1bd (K23, K85 and K105).

**Cause.** The adapter could not tell a halt from another stop, so it checked only after an unclean one, in place and within 18 s. The node did not remember that it had given up, or which process had run the backlog.

**Fix.** The node marks a halt by a file. The adapter then always checks, on a copy of the files, where a replaced program can do no harm either. It may take an hour. A backlog that was given up, or a restart since it was run, makes the status 1.

**Cost.** Each halt copies an ABCI state and starts the application once more. Other stops no longer do. One that never saves when it is stopped fails every halt, even if its rules stay. Without room for a copy, one that stops uncleanly fails it too.

**Tests.** `TestANodeFailsAtItsHaltHeightIfAnApplicationDoesNotTryToSave`, `TestTheCheckOfWhatAnApplicationHasSavedLeavesItsFilesAsItLeftThem`, `TestAHaltPassesIfAnApplicationHasSavedAndItsProgramWasReplaced`, `TestAHaltFailsIfItLeavesABacklogThatWasNeverRun`, `TestASignalWhileANodeLingersHidesNoCrash`. The second kept its mark outside `$ABCI_DATA`, and now keeps it among the files.

# A node exited with 0 at its halt height although an ABCI application had failed to save

**How it showed.** An application saved every 32nd block, and at SIGTERM. At an upgrade its disk was full, or its save took 12 s so that it was killed, or it crashed in the last moment before its node stopped.
Each time the node exited with 0. The files lacked about twenty blocks, and the application stayed down under its new rules. The adapter's journal still had them.

**Found by.** A tester of disks and halts, with real processes.

**Cause.** The adapter never looked at how its application ended once it had asked it to stop. The node did not look at its applications again after the 5 s for which it lingers.

**Fix.** If the application had to be killed, or has reported a failure, the adapter starts it once more, and fails unless it comes back with the last committed block. The status alone cannot decide, since one that saves every block may end in any way.
After it has lingered, the node waits again until each `singles_only` application has run its backlog. From then on it restarts none, so a later crash [fails the halt](halt-hid-a-failed-sync.md).

**A bug in the fix.** A tester of it, with real processes, had an application that took 6 s to rewrite its file at SIGTERM, and then exited with 1. Its second run had only the remaining 4 s, and was killed amid that save, which spoilt the file after the check had passed.
The second run is now killed without being asked to stop: `TestAnApplicationThatIsStartedToShowWhatItHasSavedDoesNotSaveAgain`.

**Cost.** Such an application is started once more at every stop of its adapter, which cannot tell a halt from any other. If it is not listening 18 s after the order to stop, or its program was replaced while it ran, the halt's status is 1 even if it has lost nothing.
`TestAHaltPassesIfAnApplicationHasSavedAndItsProgramWasReplaced` is expected to fail.

**A gap in the fix.** A tester found that a signal during those 5 s made the stop an ordinary one, so the status was 0 whatever had failed. Any stop after the line `saved the halt height` now reports how the applications ended:
`TestASignalWhileANodeLingersHidesNoFailedSave`. Such a stop does not wait again for one that has crashed and been restarted, so only a node that ends by itself has made every check.

**Open.** An application that exits with 0 or 143, or dies of SIGTERM, is not checked. That would add a start to every stop, and fail every halt of one that is slow to load, or that saves late and keeps its old rules, and so needs no save.
The marked test is `TestANodeFailsAtItsHaltHeightIfAnApplicationDoesNotTryToSave`.

**Open, and caused by the fix.** A tester of the last change had an application that marks its files as open, starts afresh if it finds that mark, and exits with 130 once it has saved. The check's kill left the mark, and the node exited with 0.
Both ways to end the second run have now been tried, and each spoils some application's files. A check on a copy would need the state's size in room, and time for the copy, at every such stop.
The fix stays, since the old bug took only a full disk, and this one takes both traits. The journal has the blocks in either case. The marked test is `TestTheCheckOfWhatAnApplicationHasSavedLeavesItsFilesAsItLeftThem`.

**Tests.** `TestANodeFailsAtItsHaltHeightIfAnApplicationFailsToSaveWhenItStops`, `TestAnApplicationThatHasSavedMayStopWithAnyStatus`, `TestAHaltWaitsAgainForAnApplicationThatCrashesAtTheLastMoment`,
`TestRunToEndTakesDeathBySIGTERMForObedience`, `TestARetiredSupervisorReportsACrashAndRestartsNothing`.

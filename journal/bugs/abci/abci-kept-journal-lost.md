# The journal that an archive kept aside lacked the past, or was overwritten

**How it showed.** An archive ran an ABCI application that keeps no files, so its past is in the journal alone. After a replay from a snapshot, a second adapter on `past.1` built it from that snapshot, and had nothing earlier.
And if `past.1/state`, which is empty for such an application, was missing, as after a backup that leaves out empty directories, the next import replaced `past.1/journal`.

**Found by.** A tester of [the earlier fix](abci-archive-lost-its-past.md), with real processes. The second was a suspicion from reading, which a test confirmed.

**Cause.** A replay had the journal take the new snapshot, in place of the one that the application had been built from, and copied the journal afterwards.
A directory without a state passed for one whose change was cut short, so its journal was deleted as debris.

**Fix.** The journal is copied once the new state has proved sound, and before it takes the snapshot. A copy is made under another name and then renamed, so one that has its name is whole, and nothing deletes it.
If it lacks a state it gets an empty one, and the next directory is used. To copy first would not have been enough: after a kill between the two steps, the next replay would have overwritten the good copy.

**Cost.** A kill just after the copy, or an operator who moves a kept state back, leaves a directory with a journal alone. A past that an earlier build has lost does not come back.

**Tests.** `TestTheJournalThatAReplayKeepsAsideBeginsWhereTheOldOneDid`, `TestAnImportOverwritesNoJournalThatWasKeptWithoutAState`, `TestACopyOfTheJournalThatWasCutShortAddsNoPast`.
`TestASecondReplayKeepsThePastThatAnOperatorHasMovedBack` now finds that state in `past.2`.

# The adapter's restarts hurt ABCI applications that did nothing wrong

These came with [the restarts that show what is saved](abci-saves-were-guessed.md), and were found by attacking that fix.

| How it showed | Fix | Test |
|---|---|---|
| 4,096 busy blocks are under nine minutes. An application that needs minutes to start, or to be copied, was down for much of its time, on all validators at once. | The journal records the last pause, and each second of it buys a thousand blocks, unless the journal would outgrow 4,096 full ones. | `TestASlowApplicationIsRestartedRarelyUnlessItsBlocksAreFull` |
| If the application came back with a state that the journal did not know, a query that had waited could be answered from it before the adapter ended. | The adapter fails before it opens the gate. | `TestAFailedRestartAnswersNoQuery` |
| A release that was put in place ahead of its halt height was started within minutes. | There is no restart once the command names another file. | `TestARestartDoesNotRunAReplacedProgram`, `TestAReplacedProgramIsNoticed` |
| A mount point as `state/` ended the adapter at every restart, and the journal never forgot. | The start without files is given another directory if that one cannot be moved. | `TestAStateAtAMountPointOutlivesARestart` |
| A restart broke the exports under way. By reading, a rebuild could also give one a chunk of another snapshot. | An export that a restart has overtaken is made again. | `TestAnExportOutlivesARestart` |
| A replay demanded twice the state's size in free room, and so refused a copy that had been made with less to spare. | Only the copy that is kept must leave half of the room. | `TestACopyThatHadRoomCanBeReplayedFrom` |

**Found by.** An attack on the fix that brought the restarts; the record does not say whose.

**Cost.** A replay from a copy runs every block since the last restart, which is up to about a million for a slow application. The journal of a replaced program grows until its node is restarted, with a warning.
A slow application's first restart still comes at 4,096 blocks, since no pause has been measured. The journal has one more number.

**Power losses.** In a run by hand, kvstore was restarted every 16 blocks on ext4, and replayed at random. 585 cuts of the power lost no settled key. Without the adapter's syncs, a copy was unusable after 15.

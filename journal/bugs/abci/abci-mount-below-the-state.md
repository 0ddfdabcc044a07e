# A kill could cost an ABCI application the part of its state that was on a mount of its own

**How it showed.** An operator had mounted a larger disk at `state/data`. The adapter was killed while it had `state/` moved aside, as it has for an import, a replay and the first restart after each start.
After a reboot, or in a new container, the disk was mounted at `state/data` again. The adapter took all of `state/` for an unfinished one, and deleted the only copy.
Without any kill, a replay or an import left the mount in the old state, which could then never be deleted, so the adapter did not start again.

**Found by.** The record does not say who found it, or how.

**Cause.** The kernel refuses to move a mount point, but moves a directory that has one below it. That move does not outlast the mount.

**Fix.** The adapter reads the table of mounts, and treats a mount below `state/` like one at `state/`: the restart leaves the directory where it is, and an import or a replay is refused, with the path to mount instead.

**A sibling.** If a rebuild from a snapshot failed, and the old state could not be put back either, the adapter went on with what was left. The next start would then have put the old state in place of the newer. It now stops there.

**A mount that comes later.** The check guarded only the move. If a disk was mounted at or below `state/` after the kill, because it had been absent, or an earlier release had done the moving,
the start still emptied it, and then failed. Every deletion now consults the table first, and asks for an unmount (`TestAStartDeletesNothingOnAMount`).
No deletion follows a link (`TestANewStateDeletesNothingBehindALink`).

**Tests.** `TestAKillCostsNoStateThatIsOnAMountBelowItsDirectory`, `TestABuildBesideAMountIsRefusedAndChangesNothing`, `TestAnAdapterThatCannotPutTheOldStateBackDoesNotGoOn`.
`TestAKillAmidARestartCostsNothing` had passed even if a start never put the old state back, since at the first restart the journal still has every block. It now also kills amid the second.

**Cost.** The [known issue of a mount point](abci-dispute-outlasts-repair.md) covers these mounts too. Only on Linux are they seen.

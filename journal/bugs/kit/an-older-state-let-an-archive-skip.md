# An older copy of `state/` lets an archive skip states (open)

last-1, found by a model-run test of the fixes for ops-7 and t-node-1, in two runs of two. An archive lost `state/`, and a backup from before a gap in its history was put back before it started. It imported the newest state, and those between were `PRUNED`, although a validator still had them. It waited if it had started once without `state/`.

`checkLosses` in appkit/internal/store/archive_guard.go notes a loss only if it finds no state. The first fix for ops-7 took any state below the archive for a loss, which caught this, but a crash at the end of an import looks the same (t-node-1). A mark that an import writes first would tell the two apart. That has not been tried, and no test shows the bug.

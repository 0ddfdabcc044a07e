# The handbook's backup held only a link

t-ops-2, found by a model-run test of 4d36357a. If `keys/` was a symbolic link to another volume, the handbook's `tar` stored the link and exited with 0. The keys were then in no backup.

The command now follows links, and also takes a follower's `tokens`.

Test: the handbook's own, in `e2e/manual`, which now links `keys/` before the backup, and loses that volume with the machine.

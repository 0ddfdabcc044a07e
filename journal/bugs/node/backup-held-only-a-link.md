# The handbook's backup held only a link

t-ops-2, found by a model-run test of 4d36357a. If `keys/` was a symbolic link to another volume, the handbook's `tar` stored the link and exited with 0. The keys were then in no backup.

It also lacked `MOUNT` (t-ops-5). So a restored archive began anew if its data disk was not yet mounted, the validators pruned what it fetched, and the mount then hid the only copy.

The command now follows links, and also takes `MOUNT` and a follower's `tokens`.

Test: the handbook's own, in `e2e/manual`, which now links `keys/` before the backup, and loses that volume with the machine. It checks that `MOUNT` comes back.

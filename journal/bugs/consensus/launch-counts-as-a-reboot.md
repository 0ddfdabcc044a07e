# Under the unit, a launch needed five sixths of the power

**How it showed.** Three of four validators made no first height, and blamed a reboot.

**Found by.** A model-run walk through the handbook at 5083a1bd (outside-5).

**Cause.** `init` notes in a shell that the key is unused, and the service looked for that only in its `$RUNTIME_DIRECTORY`.

**Fix.** `init` also leaves the note in `/dev/shm`, and a start moves whatever memo it finds there to its own place. So that note serves once.
A mark on the disk with the boot's ID was rejected: a restored image would bring it back, and a container's restart keeps the ID.
At first a service kept its own memo if it had one. A model-run test so hid a rollback from it (keys-1). Then it always took the other, which made an upgrade a reboot, since the release before had left `init`'s note there (keys-7). It now keeps the later.

**Cost.** None. A launch after a real reboot, or after an `init` by another user, still needs five sixths.

**Tests.** `TestAServiceFindsTheMemoThatAShellHasLeftOnce`.

# A change of keys ended a node whose keys were on another file system

**How it showed.** With `keys/` on a volume of its own, the node exited at the change, and at every start after.

**Found by.** A model-run test of the operator's tools at 5083a1bd (tools-3).

**Cause.** The waiting keys were renamed into place.

**Fix.** They are copied where a rename cannot work, and a start completes that after a crash. If `keys/` cannot be written at all, the node says to move them by hand, and goes on if it has taken them up already. No test covers that.
At first a start also removed waiting keys that were in place already. With one volume mounted at both places, that deleted the only copy (keys-2): `TestAStartRemovesNoWaitingKeyThatIsInPlaceAlready`.

**Cost.** None.

**Tests.** `TestKeysAreReplacedOnAnotherFileSystem`.

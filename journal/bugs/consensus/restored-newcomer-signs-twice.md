# A validator that was restored to before it had power signed twice

**How it showed.** A newcomer's `data/` and `signer/` were put back from before the motion that gave it power, without a reboot. It voted again at its first height. With half of the power that forked the chain, and a verified receipt became unknown.

**Found by.** A model-run test of suspected double signatures at 5083a1bd (leads-1).

**Cause.** `recallMemo` compared the memo with the record only if the key had power at the memo's height, by the book on the restored disk. It ended the wait for witnesses all the same.

**Fix.** The memo is always compared. `owns` has already shown that it is this key's.

**Cost.** None.

**Tests.** `TestAMemoShowsARestoreToBeforeTheKeyHadPower`.

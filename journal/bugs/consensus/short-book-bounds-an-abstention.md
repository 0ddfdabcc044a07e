# A wiped validator fixed its abstention by a book that lacked a charter

**How it showed.** With real engines in fake time, a key that had signed at height 78 was free above 66, within 60 ms of its start. It takes a traitor, a laggard and an old machine, and nobody need hide the change.

**Found by.** A model-run review of the known limits at 5083a1bd (K36).

**Cause.** A wipe takes the links too, and the answers to the greeting came before them. The model assumed the link, and the tests left the wiped node its book.

**Fix.** `Engine.byKnownRosters`: no abstention, bound, testimony or recovery counts until history is within an amendment's notice of the two heights above the newest certificate. Every charter for those has then been executed. `spec/handover.pml` now wipes the link, and breaks with `NO_WHOLE_BOOK`.
To wait for `MaxLag`, as first proposed, would be longer and no safer.

**Cost.** A wiped or rebooted validator that is over 62 heights behind vouches for nobody until it has caught up that far. It could not vote before either.

**Tests.** `TestAWipedValidatorFixesNoAbstentionWhileItMayLackACharter`, `TestNoRecoveryBeginsWhileTheValidatorMayLackACharter`.

# In an outage, an open network's follower called everyone a stranger

**Found by** a model-run test of the core at 35f00689 (watch-3).

**How it showed.** A validator with 10% listed members. Ten seconds into an outage, an archive refused receipts with "this network serves only its members".

**Cause.** Since [an earlier fix](followers-served-strangers.md), any one "no" was a verdict for a follower that heard too few.

**Fix.** Such a word is now only a doubt. A follower that was open serves on until it gets a further height, since all that it has was public. From then on it answers `CATCHING_UP`, until over a third say either. The doubt outlasts a restart.

**Cost.** If a network turns private while a follower gets no heights and hears under a third, that follower still passes on strangers' submissions, as one that hears nobody would.

**Test.** `TestAnOutageShutsNoFollowerBeforeItsNextHeight`.

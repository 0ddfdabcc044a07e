# A seed made a distant follower cut its own connection

**How it showed.** A follower behind a slow link never caught up, if `mesh.seeds` had its validator under another spelling.

**Found by.** A model-run test of consensus at 5083a1bd (consensus-8).

**Cause.** It asked the seed for links over a new connection, which the validator took in place of the one that carried history.

**Fix.** It hangs up, before it shows its key, on an address that turns out to be a connected peer's.

**Cost.** None.

**Tests.** `TestAFollowersCallAtASeedDoesNotEndItsOwnConnection`.

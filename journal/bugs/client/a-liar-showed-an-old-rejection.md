# A liar ended a revocation by showing an old rejection

A model found leads-10 at 4d36357a. A key had been rejected twice, over ten minutes apart. A liar showed only the older entry and answered first, so `revoke` stopped early, and the file later paid.

Both clients kept the first rejected entry that any node showed. They now keep the one with the highest cursor, and a search fails unless an honest node is among those that have finished it. It costs nothing.

Test: `TestALiarCannotPassOffAnOldRejectionAsTheNewest`.

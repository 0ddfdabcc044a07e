# A node kept only 157 full watches of the 1,024 that it promises

**Found by.** A model that tested the limits at 4d36357a (stress-4).

**How it showed.** Each watch of 10,000 accounts beyond the 157th ended the oldest with `OVERLOADED`.

**Cause.** A request's bytes counted against 64 MiB until its call ended, and a watch never ends. Large submissions and dry runs share that room.

**Fix.** A watch gives up its request once it has made its set of accounts. The sets need no pool of their own, since the places for watches bound them.

**Cost.** Watches can take 400 MiB, where their requests and sets took about 250.

**Test.** `TestFullWatchesDoNotEndEachOther`.

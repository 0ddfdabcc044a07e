# A quick liar had skipped receipts called pruned

`TestAnApplicationIsRestoredPastABadPeer` failed once in CI, and then in 8 of 15 runs: a receipt that honest peers held read as pruned.

**The cause.** A backfill's job begins with the first inventory that comes. If that was a liar's, the job had no other member, and its failure gave the heights up until a later job brought them.

**The mend.** They are given up only when no other sound peer in reach lists them, or has yet to say. The unchanged test then passed 45 runs of 45. It meets this order by chance, and no test forces it.

**A wrong guess.** We first blamed the test's short retention, and turned that off. It failed again, and a second reader showed that this node never prunes.

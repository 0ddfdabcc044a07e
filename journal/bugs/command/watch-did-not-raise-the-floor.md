# A read fell below what an index of accounts had shown

pay-4, found by a model-run test of 4d36357a. The index had a payment, and `query` from the same home then gave the balance before it, from a follower that was half a second late.

The command saved each height of `Megablocks` before it showed it, and none of `Watch`. One function now does so for both. It costs an index of accounts a synced file for each height, as it does a whole one.

Test: `TestAWatchSavesEachHeightBeforeItShowsIt`.

# Nobody fetched or claimed the results of a copy that was down

**Found by.** A model-run test of storage at 5083a1bd (storage-2, storage-9).

**How it showed.** After a restart with one application down, a node's histories and streams stood still. On an archive the validators then pruned those results, and ten receipts were on no node.

**Cause.** Results are relayed only near the tip. The backfill and the claim looked only as far as the application had come, and took for granted that it would run the rest.

**Fix.** A result that is still missing 32 heights later is wanted, in a class that is never abandoned, since the copy may yet make it. An archive claims from the first height that it has not found complete.

**Cost.** A copy that trails by over 32 heights has its results fetched as well as computed, within the backfill's rate.

**Tests.** `TestTheResultsOfACopyThatIsDownAreFetched` and `TestAnArchiveClaimsResultsThatItsApplicationHasYetToMake`.

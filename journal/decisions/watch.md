# Watching many accounts

## The problem

A subscription was a long poll for one account, and each page was asked of a third of the power again. So a gateway's cost, and the nodes', went by the number of accounts and not by the number of payments.
On top of that, each entry that was a bundle had the node parse its height's whole transcript. The index now keeps the places of the last 256 heights' bundles.

## What was built

- **`Watch`** is a stream for up to 10,000 accounts. The first watcher to reach a height scans it, and the others share that scan. Each then tests one bit for each of its accounts.
  A stream that is behind takes the same path, so there are no queues to bound and no second way to catch up. A node that nobody watches does nothing for it.
- **The Go client** takes the entries from one endpoint, and a digest of each height from others up to a third of the power. One whose digest differs is asked for its entries, and the client yields the union.
  As with pages, nobody has to be found guilty: entries have proofs, so the longer list is the true one.
- **`Subscribe`** shares one watch among a client's accounts once there are 16. A subscriber reads from the watch's last 32 heights, and whatever those lack in pages as before: its past, what it was too slow for, and all from nodes of an earlier release.
- A stream that falls half a second behind another is replaced. So is one that does so a little at a time.

`BenchmarkWatch` in `internal/activity` is one height at 100,000 payments a second, for 100 streams of 1,000 accounts. It took 17 ms on a busy machine, of which the scan was 8. Encoding and sending come on top.

| Option | Why it lost |
|---|---|
| Match in the pass that indexes, and queue for each stream | A slow reader needs a bound and then a scan after all. Watchers would delay the index. |
| Search each height's sorted postings for each account | It took 38 ms. |
| Page through each account's runs to catch up | 10,000 probes a run. For a few accounts that is quicker, and `History` does it. |
| A long poll with the list of accounts | It sends 320 KB to a third of the validators for each height. |
| Vote on digests | A wrong source is found only once a third has answered, and its entries must be fetched anyway. |

## What is not built

An index of everything reads whole megablocks, which are pushed too. Only `index --account` uses a watch. A watch cannot change its accounts: begin another from the next height.

# A page that a busy validator can afford

## The problem

The page is on a public port of a machine whose four cores are spoken for. The API could already stream megablocks, but the threads between
applications need each bundle's legs, and only the transactions have those.

`BenchmarkViews` makes one megablock of 30,000 transactions, a sixteenth of them bundles, with 12 applications and 100 validators. These are two runs,
on a machine with more work than cores, and with the height still in history's cache.

| Option | Time | Bytes |
|---|---|---|
| 1. Stream whole megablocks, and decode them in the browser | 22 to 32 ms for each watcher, before encoding as JSON | 7.2 MB |
| 2. Summarise every height as it commits | as the next, but always, and on the way to the receipts | |
| 3. **Summarise when asked, and keep the summary** | 1 ms for the first watcher, 6 to 7 µs for each other | 760, with the benchmark's two latency buckets in place of 58 |

One bundle with its purses takes 0.6 to 0.7 ms, and a list of twenty 0.5 ms. Most of the saving comes from not calling `order.Recall`, which sorts and hashes
a whole cut: the summary takes its counts from the height's record, and finds each bundle by its position.

The browser polls once a second, and not while hidden. A stream would save little at that size, and would hold a call open for every forgotten tab.

## What bounds it

- Requests take turns, and each turn is followed by a rest of three times its length, up to a second. A flood gets about a quarter of a core, and slows only the page.
- The live view goes back over 32 MB at most, which history has in memory. At full load a new tab starts with a few columns and not a screenful.
- The summaries are not in the API's schema. They are shaped for one drawing, and a schema is for ever.

## What it counts

A summary uses only what was committed, and none of the applications' results. Those arrive late exactly when the page matters, so a summary with them could be
neither complete nor kept. The price is that the live view cannot say how many singles were rejected; a height's own view lists them.

Transactions carry no time, so latency can be measured only where they enter. The watch that owes a receipt now remembers when it began, and feeds a histogram.
That is the only work done with nobody watching: one observation for each of the node's own submissions. Its blind spot showed in the first trial. While the exchange
was paused for six seconds the p99 stayed at 1.1 s, and it leapt to 6.6 s when the trouble was over. So an application is called slow by its queue, and never by latency.

## Accounts

The node knows no application's keys, and a state value has no field names. The options were a new call in the application protocol, which every implementation
would have to serve, or a custom. The page asks each application for the key `account @address`, shows the fields without names, and lets a person ask for any other key.

## Hostile text

Calls and reasons are a stranger's words. The script builds only text nodes, and the security policy turns on trusted types with no policy allowed, so
that in Chromium a later slip into `innerHTML` is an exception and not a hole. The browser test sends markup in a transaction, and fails on any exception.

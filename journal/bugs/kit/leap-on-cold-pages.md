# A leap reads cold pages one at a time, and so never catches up

**How it showed.** In [`paged.json --accounts 15000000 --shorten 90 --retention 2GiB`](../../runs/every-workload.md), a validator that was killed for 3 s had not rejoined after 30.

**Found by.** Timing each `Apply` and each read of a page in that workload, with `measure` cut to 60 s. The node itself was back at once, and the network's p99 stayed near 500 ms. The ledger loaded in 3 s, and then leapt again and again:

| From height | To | s |
|---|---|---|
| 683 | 747 | 9.1 |
| 747 | 815 | 10.9 |
| 815 | 890 | 13.2 |

The chain made about seven heights a second, so each leap left it further behind. `exchange` and `lending` write less, and had ended their leaps after 12 and 6 s.

**Cause.** `Draft.Set` needs the size of the value that it replaces. An execution has [read its pages ahead](../../decisions/pages.md#cold-pages-are-requested-together), but `Host.Apply` has not. So one goroutine waits for the disk once for each cold key.
The second leap spent 9.1 of its 10.9 s in 66,000 such reads, of 140 µs each. Those 68 heights had taken the chain under 10 s.

This is not the known issue of a backlog whose pages are read twice. The other validators kept up on the same disk, since only a leap depends on the latency of one read. It also showed with 8 million accounts, 10,000 transactions a second and `memory_gib` 3.

**Test.** `TestALeapRequestsItsColdPagesTogether` counts 565 reads of pages, of which none was requested beforehand.

**Mend.** `Host.Apply` now reads the pages of each 1,024 writes together (K18). That waited as a patch while the product was frozen, and the figures below are from then.

In each of those two runs we killed the validator again after 40 s, and had switched the patch on by then. Other work shared the machine and its disk.

| | Without | With |
|---|---|---|
| 15 million: µs of `Apply` for each page read | 145 | 13 |
| 15 million: s to rejoin | Over 40 | 15.5 |
| 8 million: s to rejoin | Over 40 | 12 |

**That is still over the limit of 10 s.** The second return also had to make up for the first: at 15 million the ledger leapt 161 heights, and not 64. It took 5 s to load, 2 to apply, 3.6 to seal, and then a second leap and a replay.
The seal probably reads the pages again, since the cache holds far fewer than a leap touches.

A third run had the patch from its start, and says nothing. With other work on the machine, the whole network was over ten seconds behind before the kill, and the validator had not rejoined after 20 s.

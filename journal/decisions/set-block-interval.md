# The council sets the block interval

**The problem.** With several heights in flight, a height can take 50 ms where it took 125. A network that was founded with 125 ms could not have that, since the interval was a constant of the genesis.
The charter has had a field for it since format 2, which nothing read and no call changed.

**The call** is `set block_interval MILLISECONDS`, and works only while format 4 is in force. Earlier releases rejected it as `unsupported`, and the words of a rejection are hashed into the results.
So under earlier formats it still falls through to the same rejection. That needed no further `order.Release`: no released program has decided a height under format 4.

**Its bounds.** Below 50 ms, two seconds' lag would come near the notice of 64 heights, and a validator could vote by a roster that has been replaced. The window is a number of heights that clients check, so it
shrinks in time with the interval, and must keep 10 s. The longest interval is 1 s, or the genesis's. Up to there the five seconds after which a chain counts as stalled need not change, and a slip is undone in a minute.

**Quotas.** A rate is credit for each height, so heights of 50 ms would have made every quota 2.5 times as large.

| Option | Why not |
|---|---|
| The amendment rewrites all rates | That is up to millions of rows in one record, and rounding would change small rates for good. |
| Refill by the chain's time | A row's `as_of` is a height. Its meaning would change for every format-4 network, and for the checkers and clients that read rows, to serve the few networks that amend. |
| **A rate is for each interval of the genesis, and only some heights refill** | Chosen. Height h has brought `floor(h × interval / genesis's interval)` refills. Nothing is lost to rounding, and a network that never amends computes what it did. |

A row that was last touched before the change is refilled as if the new interval had always held. That errs by less than one full quota, once.

**All else that counts heights** asks the book of charters: the lag that a node may have, the lanes' limits, retention's bound on the age of a height, and the Go client's waits. `Genesis.MaxLag` is deleted, so that nothing can go on using the old figure.
An application has no book, and keeps past heights by number. So each `Commit` tells it the interval. We first meant to put that into `Execute`, beside the other terms, but an idle application gets no such call.

Some small counts of heights also stood for a time: the three that a node may lack and still be at the tip, the six by which a copy may trail, and the four cuts after which a lane counts as stuck. At 50 ms, a pause of 200 ms
would have sent a node to catch-up, and an ordinary batch would have looked stuck, since three cuts are in flight when it arrives. `Book.Heights` stretches such a count under intervals below 125 ms, and the lanes' limits do the same.

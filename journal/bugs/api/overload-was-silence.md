# Overload lowered what was settled

**What showed.** Offered twice what they could settle, two validators of one core fell from 19,000 a second to 12,000 and then 9,000. `ee4f8228` on four validators of six cores fell from 112,000 to 81,000.

**The wrong guesses** were the door's half second of queue, and the cost of a refusal. Lookups of old transactions did take a tenth of the node, but they were a consequence.
The metrics showed that the validators still admitted 21,000 a second together. So the network did as much work as ever, and half of it was for transactions that it had settled already.

**The causes,** which fed each other:

1. **A busy node read its streams too slowly to refuse.** The door let net/http have 32 KiB of a body at a time. Each further 32 KiB took turns of four goroutines, and on a full core each waits for the others.
   Validators read between half and three quarters of what they were sent, with little CPU spent on it. The rest waited in the kernel and in the client, unanswered.
2. **Receipts went the same way in the other direction,** at over 500 bytes each, and refusals waited behind them.
3. **The client took the wait for a fault.** It hedged what had no answer after 250 ms, and sent it again after 3 s, to a node with the same backlog. It also looked at each waiting submission some twenty times, which kept it from reading its receipts, and so made them late.
4. **The door admitted those copies** as readily as new transactions.

**The cure.**

- A connection that carries large batches is read up to 1 MiB ahead. There are 128 such places, and 8 for one host.
- Receipts leave out the steps of their paths that they share with the one before.
- A client is in a *crowd* while over a third of the power refuse an application for a backlog, and none of its receipts is prompt. It then hedges only after 3 s, and looks less often.
- A door that is refusing an application also refuses what another lane holds for it, which covers clients with a fixed timetable.

| Thousands a second, offered | 20 | 40 | 40 | Attempts without a reply in time, in the last phase |
|---|---|---|---|---|
| Before, two runs | 19, 18 | 12, 17 | 9, 14 | 371,000; 268,000 |
| The first two changes | 18 | 17 | 17 | 166,000 |
| Also the door's, and a client that waits for a late answer | 19 | 22 | 21 | 7,000 |

Those are phases of 7 or 8 s of `ceiling.json` on a crowded machine, with the shipped client. In the client's model, `TestACrowdIsSentNoCopies` counted 854 copies beside 6,323 transactions without the crowd, and none with it.

**What lost.**

- **Any refusal makes a crowd.** One liar could then keep a client from hedging.
- **A crowd without slow receipts.** A flood on one application has a short queue, so its other users would have waited 3 s behind a faulty lane for no gain.
- **A pool that takes a wide place back.** With more gateways than places, each newcomer would have ended another's sound stream.
- **Frames of 256 KiB.** HTTP/2 announces the size before anything is known of a connection, and keeps a buffer of the largest for each.

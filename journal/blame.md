# One record of who misbehaves

## The problem

There were five memories of bad peers, with no type in common: the engine's pauses (10 s and 2 s), probation, the lanes' shunning (30 s) and
taint (until a restart), and catch-up's benches (60 s and 30 s). A peer caught forging in one was trusted by the rest, `status` showed none
of them, and most could be switched off without failing a test. [docs/blame.md](../docs/blame.md) has the table that replaced them.

| Option | For | Against |
|---|---|---|
| One score for each peer, which decays | One number | A slow link adds up to the price of a forgery, and nobody can say what a score means |
| Terms that grow with each offence | Fewer probes of a lasting attacker | A validator that is mended waits longest, and a probe costs only one request |
| **A fixed cost and term for each offence** | Reads as a table; trust is back in a known time | An attacker may offend once a term |

Catch-up used to ask a liar nothing for a minute. Now it asks it last. That alone would have let a liar keep an import alive for ever,
by serving bad chunks of a snapshot that honest peers had dropped. So no peer is asked twice for a chunk that the application refused.

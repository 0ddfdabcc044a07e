# A stream of submissions stayed open for over 40 s

**Found by** [the model-run audits](../../runs/audits-after-be37683.md), which close a stream 40 s after its last batch (K94).

**It is no bug.** A stream closes when it owes nothing. A transaction that was admitted, and then lost with its validator or held on a slow link, may be ordered until its expiry. No node can promise a lapse before that height.
The default window is a minute of heights, and lasts far longer at round trips of 3.2 s. Wherever the audits listed what such a stream owed, those were transactions that never settled, and one run also checked that the chain had not reached their expiry.
The streams over slow links were not examined one by one.

**Test.** `TestAClosedStreamStaysOpenUntilALostTransactionExpires`.

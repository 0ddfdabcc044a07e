# Halts and alarms that were looked at again, and stay

These were reconsidered after [every reboot became a recovery](rollback-that-nobody-shows.md). All is argued, and nothing was built. None loses data or gives a wrong answer, and each keeps its marked test.

| Bug | Why it stays |
|---|---|
| [A recovery beside a follower that has only a certificate](recovery-beside-a-bare-certificate.md) (K2) | The certificate proves a decision whose data no node has. To go on would void final receipts, so that must be the operator's act. |
| [One height too many in an abstention](halts-that-stay.md) (K5) | It can be mended, by barring only round 0 of the second height. That changes the bound which `greeting.pml` and `handover.pml` prove, and gains one block interval. A crash in the first height would halt as before. |
| [`stalled` over the slowest links](stall-seen-late-from-afar.md) (K34) | A true and a false stall send the same messages until after the promised 5 s. |
| A third moves to wrong addresses (K80) | A node could also dial a validator's former address. That helps only while the old one still listens, and it takes `--force` to get there. |
| A container's restart without a lasting tmpfs (K81) | All that outlives it is on its volume, which is what a rollback restores. So it cannot be told from [a reboot](../../decisions/rolled-back-disk.md). |
| A launch after a third moved `signer/` aside (K82) | They cannot be told from a third that has signed at height 1 and [forgotten it](halts-that-stay.md). |
| [A late second half of an equivocation](late-conflicts-unreported.md) (K104) | An equivocator chooses when to send it, so it outlasts any bounded memory. A fairer eviction would only make it wait some heights. |

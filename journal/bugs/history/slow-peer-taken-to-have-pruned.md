# A peer that was still sending a height counted as having pruned it, and an archive skipped those states for good

**How it showed.** One validator of four kept all history, and the others had pruned. An archive that had missed a burst of 45 MB came back over a link of 1 MB/s.
It replayed some 40 heights from that validator, took a snapshot, and from then on refused reads at 151 heights as `PRUNED`. No disk had failed, and nobody lied.

**Found by.** A tester of the core, with real processes and a relay that limits a link.

**Cause.** Once a third have said "gone", the rest share [a last chance](two-peers-hid-a-pruning.md) of 10 s. A replay has up to 64 heights open, all at the one peer that keeps them, so each reply waited behind the others and was given up.
Those that were already on their way still filled the link, and held up the next attempt.

**Fix.** The requests of an archive's replay are vital: they await a peer that has not declined until its reply has come or has timed out. The eight minutes of that timeout begin anew whenever the same peer
supplies another of them, so a long queue is no reason to give up. Nobody is asked again [without a bound](hung-peer-hid-the-keeper.md) in a last chance, and a replay has only so many heights open, so the wait ends. All other requests keep the 10 s.

**Tried in vain.** [Waiting ten minutes for a validator that has not answered](failed-read-told-as-pruned.md) saves the tester's case, though the replay then takes 84 s, against 45 s with this fix.
But a height that needs over 10 s by itself is cut off at every attempt, and skipped after the ten minutes. To await the reply with a fixed timeout fails once the queue is longer than that.

**Tests.** `TestAnArchiveSkipsNothingThatAPeerIsStillSending`. `TestAPeerThatNeverEndsItsReplyKeepsNoNodeFromItsSnapshot` bounds the cost.

**Cost.** A peer that stays connected and never ends its reply delays an archive's snapshot by three timeouts, or 24 minutes, where it was ten. One that does supply heights, however slowly, keeps the archive replaying. No format changes.
A peer that needs over eight minutes for one page of about 4 MB, which is under 10 kB/s, cannot be told from one that hangs.
Since then, an archive [skips nothing over a single failure](archive-skipped-at-a-failure.md), and a backfill and a mend [await a slow keeper too](backfill-and-mend-gave-up-on-a-keeper.md).

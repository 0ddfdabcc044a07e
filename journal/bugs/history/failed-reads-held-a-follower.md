# A follower whose only source had a bad sector stayed behind without a bound

**How it showed.** One old file of a validator's `data/batches` could not be read, and the followers had no other validator to ask. A follower and an archive that needed a height in it stayed unready. The archive's ten minutes never began.

**Found by.** A tester of the fixes for archives, with real processes and injected read errors.

**Cause.** [An earlier fix](failed-read-told-as-pruned.md) had the server fail such a call. But a search gives up only if somebody says "gone", and nobody was left to say it.

**Fix.** A peer that has failed a search's calls for batches or a transcript for 10 s counts as saying "gone". It does not count as lacking the height, so an archive still waits its ten minutes. A liar gains nothing, since it could say "gone" at once.

**Test.** `TestABadSectorOfItsOnlySourceKeepsNoFollowerFromItsSnapshot`.

**Cost.** A node that is no archive takes a snapshot that it could have spared, if such a fault lasts over 10 s and then passes. The validator logs every failed read while an archive waits. No format changes.

**A regression.** A second tester, with real processes and injected read errors, found that a mend now stopped the node after 10 s of its peer's failed reads, or 30 s in an archive, where it had waited two minutes.
A mend that no snapshot can replace again uses its whole two minutes while a peer answers with failed reads. The test is `TestAMendStopsNoNodeOverAPassingFaultOfItsPeersDisk`.

**Later.** An archive [counts each peer's failures by themselves](archive-skipped-at-a-failure.md), and a mend [awaits a keeper that has yet to connect](backfill-and-mend-gave-up-on-a-keeper.md).

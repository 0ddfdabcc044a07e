# Sweeps of the simulation before the second release

Each row is `go test ./internal/simulation -run '^TestSeeds$' -seeds RANGE`, with nothing that the seeds draw narrowed. A quarter of the seeds have whole nodes.
Main moved during the first sweep, so each 3,000 ran on the newest commit of the moment. They took two to three minutes on eight busy cores.

| Seeds | Commit | Failed |
|---|---|---|
| 20320001 to 20324000 | cedbe8b7 | 20322074 |
| 20290001 to 20320000 | From 64d1a8d1 to b0db027d | 20298789, at ce7ae91c |
| 20330001 to 20339000 | 71958b40 | 20330555 |
| 1 to 6000, and the planted bugs | abfa9df6 | None |
| 20290001 to 20311000, again | abfa9df6 | None. The rest were not run again, for want of time. |
| 20400001 to 20430000 | c2e09d58 | 20411804 |
| 20500001 to 20501500 | 9472850f, with the cure for 20411804 | None |
| 20700001 to 20730000 | 98bac95d | 20708384, 20719648, 20722996 |
| 1 to 1500, and 1000000001 to 1000000008 | 811fe6b6, with the cures for those three | 1284 |
| 1 to 6000, those eight, and the planted bugs | With the cure for 1284 too | None |
| 20800001 to 20830000 | cb252faa | 20809652 |
| 20900001 to 20912000 | b70e1037 | 20902816 |
| 21000001 to 21030000 | 526a1064, whose product is that of b70e1037 | 21019048 |
| 21100001 to 21130000 | c0da1efb | None |

## Every failure

The first four rows are from earlier sweeps. A change alters what a seed does, so the first three were replayed at 5d8c70d8 with their cures.

| Seed | At fault | Cause | State |
|---|---|---|---|
| 20272424, 20272936 | The product | [An import awaited a pruned certificate](../bugs/history/import-awaited-a-pruned-certificate.md) | Mended |
| 20274632 | The product | [An opening was taken for a lie](../decisions/rolled-back-disk.md#what-the-simulation-found-later) | Mended |
| 20280220 | The product | The unit of power decided whether a reboot needs an operator (same entry) | Mended |
| 9415720, 12221732 | The product | [A distant honest peer stood idle](../decisions/pull-scheduler.md#two-seeds) | Mended; both passed at cedbe8b7 |
| 20322074 | The product | A key that rebooted during its recovery did not call its operator (as for 20274632) | Mended |
| 20298789 | The simulation | While all nodes were starting, its operator took an old abstention for an open one, and gave up a whole record | Mended |
| 20330555 | The simulation | Its own copy of the rule of five sixths, `couldHideAQuorum`, does not count in the powers' unit. With powers of 6, 2 and 2 it objects to a recovery that it allows with 3, 1 and 1. | The copy now counts in that unit too. |
| 20411804 | The product | [A validator that never vouches can choose the builders](../bugs/consensus/wiped-without-vouchers.md#the-silent-validator-could-choose-the-builders), and so keeps a rebooted one from voting | Mended. It passes at c2e09d58 with the cure. |
| 20708384 | The simulation | An application leapt over a gap, and the power failed before peers had supplied the results of the height where it landed. The oracle called them lost. A trace shows that the node never had them, and fetched them 0.3 s after its restart. | The oracle allows that, as it did after an import, but only where no replay was possible. It passes at 98bac95d so. |
| 20719648 | The product | [Imports without end](../bugs/history/imports-without-end.md) | Mended. It passes at 98bac95d with the cure. |
| 20722996 | The product | [A replay fetched the same heights over and over](../bugs/history/heights-fetched-over-and-over.md) | Mended. It passes at 98bac95d with the cure. |
| 1284 | The simulation | Two of its authors advanced their shared copy of the node's state at once, which panicked | Mended by a lock |
| 20809652 | The simulation | It scales the serving rate but not certificates, so [a besieged peer's share was less than the idle chain made](../bugs/history/a-share-of-the-serving-rate-below-the-chain.md). It fails alike without the cures for 20719648 and 20722996. | Open. The product has that bound beside many small faulty validators, which is a known issue. |
| 20902816 | The product | [A recovered validator had only odd turns](../bugs/consensus/recovered-with-only-odd-turns.md), and gave up the even ones before its own prevote counted | Open, and a known issue. It passes with the patch beside that entry. |
| 21019048 | The simulation | A backfill added the heights 79 to 86 while `checkWants` was inside `Store.Wants`. So the lemma held the old layout's wants against the new layout, which lacked results of height 84. Asked again at that instant, the store wanted them. | The lemma [looks again](changed-tests.md#the-lemma-on-wants) if the layout has changed under it. The seed passes at 526a1064 so. |

# Retired keys could forge any height of their time

Known at 5083a1bd (K66). Keys with two thirds of a past roster, and one node to speak for them, could show a client any receipt, state or megablock of their heights. To a client that knew no later roster they could show any height.

Their signatures are as good as they ever were. Only the fate of a reference was held against today's validators, and only by its combined root, which covers neither the cut nor the time.

Both clients now ask all their endpoints for the height of every certificate whose signers have at most a third today. They take it if over a third shows the same manifest. Otherwise one valid other certificate, also from an archive, refuses it.
A new Go client first asks over a third for links, as the TypeScript client's sync does.

**Cost.** A call to each endpoint for each such height. Where only an archive keeps the height, the holder of those keys can now prevent an answer.

Tests: `TestAPastQuorumCannotForgeAHeightThatOthersKeep`, and for what remains `TestRetiredKeysCannotForgeAReceiptOfTheirOwnTime`.

A model-run test of this fix found that it delayed a receipt on a halted chain by 10 s (chisel-1). The live nodes refused to name a newest height, and the search for links had them avoided. It now blames nobody.
Test: `TestTheSearchForLinksHoldsUpNoReadOfAHaltedChain`.

## Heights that the validators have pruned

That fix still believed any one endpoint where the others had pruned the height. So one faulty validator with the old keys could forge such a height to every client of default settings.

Both clients now hold these certificates to the rule for answers without proof. Over a third of today's power must show the height. Less will do only if the user has named an archive that shows it, or has named validators with at most two thirds of the power, of which none has pruned it.
Otherwise the height is `PRUNED`. So a client of the default endpoints takes nothing from a past roster for which no honest validator of today vouches.

**Cost.** Once two thirds of a certificate's power is retired, a validator that is the only archive serves that height only to a client that names it alone. Naming a follower works as before.

Test: `TestOneValidatorCannotForgeAHeightThatTheOthersHavePruned`, in both clients.
`TestAPastQuorumCannotForgeTheFateOfAReference` had honest validators that called a height pruned and yet showed its entries. Two of its forgeries now come from a named archive, the only place from which they still reach the checks of signatures and locks.

## Two certificates of one height

Beside a forger who showed its certificate of a height that the validators had pruned, Go left a reference undecided, and TypeScript answered. That looked like a fault of Go's, and was one of TypeScript's.
It avoided the first node whose certificate was contradicted, and then took the other's without waiting for that node. So it believed the forger whenever it had asked the honest archive first. It now waits for every node that has not been silent, as Go does.

No client can decide there by certificates and entries. Let two nodes, each with under a third of the power, show two valid certificates of one height. One has the holder's own transaction as applied, and the other has one under another key as rejected.
Either the first is true, and the forger has made a key up. Or the first had lapsed, the holder had replaced its keys, and the second is true. The replies are the same, and the fates are opposite.
The marked test had hidden that: its honest validators called a height pruned and yet showed its entries, which no node does. `TestAPastQuorumThatShowsItsCertificateLeavesNoReferenceUndecided` now stages these two nodes. It fails on the forged fate, and is marked for the lack of the true one, since the headers [below](#what-remains) would tell them apart.

## What remains

Charter format 4 has since closed all of this but the first part: see [the tree of heights](../../decisions/tree-of-heights.md).

**A client that reaches only retired keys** and has saved no later link cannot be helped. Take a chain on which those keys were never retired, and went on to sign what the forger shows. That client gets the same bytes in both, and must believe them in the second. So this part is a limit.

**A named archive, or an only endpoint, that has the old keys** can still forge a height that no honest endpoint keeps. That is an open bug, and so is `reference` for a prepared file beside an archive (edges-3). Today's certificates do commit to every earlier height, through the chain of headers. These ways to use that were worked through, and none is built:

- Walk the archive's headers from a height that today's validators show. That is ten headers for each second of the gap, 26 million for a month, for one read. It would mend tests, whose gaps are short, and no real network.
- Start the walk from the nearest link, which every node keeps. That bounds it by the time between two amendments, which may be a year.
- Have nodes keep every thousandth certificate for ever. A validator that came by a snapshot lacks those, and cannot verify them for the same reason, so in time nobody could vouch for them.
- Ask today's validators for the row. It shows that the number is used, and neither by what nor with which outcome.
- Refuse all such heights. That is now done, but for a node that the user has named. To refuse those too would end every archive's use after a change of keys, and with it every index and statement from height 1. It is done only for a prepared file's reference, which nothing else ties to its time.

A root of all manifests in each manifest would close it with a short proof. That is a new format of history and of every certificate, and would not cover the heights before it.

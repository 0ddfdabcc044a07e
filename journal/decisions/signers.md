# Parties, replaced keys, references and offline signing

Two banks could not exchange a bond for cash, a repeated payment was paid twice, and a cold key had 60 seconds. [The reference](../../docs/reference/signers.md) has the result.

## Choices

**A lock holds from the next height.** Every plain transaction must be checked against its sender's row. Going by the table before the cut lets that run with the rest of the screening, on all cores.
Node legs check again within the cut, or a thief and an owner who both sent `lock` would be decided by who came last.

**The first reference opens the row.** The plan let only an account with a row open another. Then `--reference` would fail for every new user until the council had voted.
Rows are never deleted and keys are free, so senders without credit may fill only half of the table. They can still use up that half while `row_price` is zero.

**Ranges are cut down after the cut, and not at each use.** Lanes shuffle one account's references, so 200 in one cut made up to 100 gaps and pushed the floor over numbers that had not arrived.
A default of 256 ranges would also mend that, but a 210-byte transaction could then put 2.5 KB into a record. Across heights the client must pace itself, which `SubmitAll` does in waves.

**An unauthorized transaction gets a receipt,** and is not refused at the door, since a client cannot check that refusal.

**The command tries an account's own key first,** and looks the row up only after `unauthorized`. Looking first would add a round trip to every payment for the sake of a few accounts. A replaced account pays one rejected transaction for each command.

**A proposal is the signed bytes, and not JSON of its fields.** A second encoding of legs could show one thing and sign another. A dry run sends zeros for the seals, since seals with times are as good as the transaction.

**`--prepare` demands a reference.** The next free number would be the same for two proposals, and the second would end as `duplicate`, which reads as paid.

**The twelve applications did not change.** Their privileged keys are accounts, so `lock` and policies cover them.

**Feeds** are guessed as purses are, and only for bundles that have any. A value has at most 64 bytes: an output may be longer than its call, so 64 feeds a leg would have grown without end.

## Checks

The model of `trial` judges every cut by its own ranges and locks. Nothing outside a node can make ordering skip a check, so those three bugs are planted in a cut's results, and the wrong party in a running network.
It does not model feeds, prices of rows, or later assets. The resolver's property test covers feeds.

## Left to build

- Only the first party can revoke a proposal.
- `GetAccount` has no proof, so "unused" is one node's word. Sending again is safe whatever it says.

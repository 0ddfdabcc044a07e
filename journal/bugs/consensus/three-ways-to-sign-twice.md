# Three narrow ways for an honest key to sign twice

A model that wrote none of the code read the new rules for returning keys, early rounds and key changes against `spec/`. Each finding has a scripted test that failed before its mend. The simulation had found none of them.

| Bug | What it needed | Mend | Test |
|---|---|---|---|
| A key that had entered round 1 early also precommitted there, once a third had "abandoned" the round. A recovery bars only the prevote, so its opening would be a second nil precommit, with another time. | Liars and one recovered key's opening, and then both honest keys wiped. | That shortcut also waits for a quorum to finish round 0. `recovery.pml` already assumed so. | `TestOpeningsDoNotMakeAKeyThatIsAheadPrecommit` |
| Vouchers and witnesses were counted by slot, so a retired key's word stood for its successor's. A wiped key that had signed at height 78 abstained through 70, and a rolled-back one voted at once. | A thief of replaced keys, a traitor in the next era, a laggard and a partition. | An answer lapses with its key, and the slot is greeted again. A running validator that all had answered does not doubt its disk anew. | `TestAReplacedKeyDoesNotSpeakForItsSuccessor` |
| A node with its old key ignored a witness of what its next key had signed. That key then inherited the settled greeting. | A rollback to just after the old key's last precommit, while no other validator held that certificate. | In a greeting, the next key's signature also shows the record to be lost. | `TestARolledBackValidatorHeedsAWitnessOfItsNextKey` |

## Options that were dropped

- Counting a voucher only if its key is that of the roster two heights ahead. A network that restarts just before a third changes its keys would never have a quorum.
- Letting a certificate with the successor's signature count as a witness too. Every move to a clean machine would have the old one report that its key runs twice.

## What is still not covered

- `handover.pml` has no slot whose key changes.
- The simulation's adversaries refuse to show a fresh block, and never show a false one. Only `TestAnOldBlockDoesNotPassForFresh` does.

# Tests at 35f00689, and of the fixes after it

All were model-run, on real processes and a crowded machine.

## Three tests of an hour each

| Part | Finds | What held |
|---|---|---|
| The core | watch-1 to 4 | Four records with unequal powers: 11,616 heights, 190 faults, 82 amendments. |
| Clients and connectors | edges-1 to 8 | 4,552 payments by the commands and TypeScript, and 166 by CosmJS, under kills and pauses. 485 spoilt replies to a running indexer. |
| The operator's tools | wrench-1 to 7 | 18 minutes of ABCI past 4,096 blocks, with kills, wipes, halts and full disks: 77,172 receipts. |

The core's records were checked against 215 promises: 100 were kept, 9 broken, and 106 got no verdict. Its checker was changed in six places, for behaviour that had changed, after its first two records failed. Nobody has checked those changes.

Seen, and not followed up:

- A wiped validator's ABCI copies were still replaying after 100 s, in one run with a retention by size.
- After `--void-above` beside a pruned follower, validators stood at height 0 for a minute.
- With the syncs of one node's `data/engine` hanging, the others' p99 passed 1 s in 2 tries of 8.
- A `config.toml` that is cut short but still parses is reloaded, against P183.

## Two tests of the fixes, at c7720886

| Part | Finds | Not tried |
|---|---|---|
| Signing and history | anvil-1, a fork, and anvil-2. Both scripts passed once after the mends. | The fixes of K57, K17 and K78, and the start on a full disk. |
| Applications and clients | chisel-1 to 3 | Agendas, outside programs on 5083a1bd's kit, TypeScript, a lying node, and most of charter format 3. |

185 power losses, 45 of them around changes of powers and keys, brought no halt, second signature or lost receipt. No fix after c7720886 has had a tester.

## The audit failed, on a crowded machine

`audit/run` at 35f00689 shared its cores and ports with other tests, and ran out of time in four networks:
`FAIL broken=P2,P9,P10,P45,P78,P104,other kept=77/94 accepted=P9,P25 incomplete=returns,far,short,crowd`.

| Promise | Violation | Cause |
|---|---|---|
| P45, P78 | A validator ended by itself. | In the one of 15 that was read, its port was taken. |
| P104 | A submission beside a flood was refused as overloaded. | Probably the crowding. |
| P10 | One height committed during "pause half". | Unknown. |
| P2 | No validator gave megablock 3097. | Unknown. |

It must be run again on a quiet machine.

## A scene with hostile senders is unfinished

A first scene of malformed and twin bundles under load still passed with rules-1 planted. `TestNoSenderStopsTheChain` has replaced it.

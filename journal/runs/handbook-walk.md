# A walk through the handbook

A model that had written none of this cloned 98bac95d, and followed the README and the handbook before it read any source. The nodes were processes in one network namespace, so systemd, packages and TLS were not tried.
The machine was shared and at times starved, so nothing here is a measurement. The only load was one transaction at a time.

## The walk

| Step | Result |
|---|---|
| `dev`, the README's commands, and the council page's vote and credit | As written |
| Four `init`, a `genesis` with balances and `tips`, and a start | No node started, since the page had not said to configure `tips`. The error said what to add. |
| Add a fifth validator, and give it power | It voted. A start before the `add` was refused with its reason. |
| Replace a stolen key, while the old node runs | Its peers dropped it. With one more of five paused, the chain committed height 766 and not 767, the first under the new keys. That node was honest, so only the simulation has a thief that goes on signing. A clean home then took the slot. |
| Replace keys in place; kill all validators during the notice, and that one again around the change | It voted with the new keys. |
| Add `bonds` | The page's `install NAME 1 bundles ""` was refused. In single quotes it worked. |
| Upgrade `tips` to rules 2, suspend it and resume it | Refused until a quorum had the program. The result changed with the rules, and reads went on during the suspension. |
| A bond against cash, with a bank of two of three offline keys | Refused while a seal was missing, then applied, then a `duplicate` |
| `index` and `statement` | 2,007 heights across all those changes; both statements reconciled. |
| Back up a validator, and restore it into an empty home | It voted, and fetched all history. |
| A new archive and a new client, with only the genesis | Both reached the tip. |
| Remove a dead validator | The chain went on. |

## An operator's mistakes

These were refused with their reason: a rotation signed by another operator, by the stolen node key or by the new home's operator key; a vote by the stolen consensus key; a past and a future motion number;
a second change during a notice; a second rotation within a day; removing everyone; and power or new keys that would have left no ready quorum. These were not:

| Mistake | What happened | Mend |
|---|---|---|
| Two of four validators `move` to wrong ports. | `amend` called it safe, and **the chain halted** when it held. `mesh.dial` brought it back, but no page named that. | `amend` wants a quorum that keeps its addresses, and the page has the remedy. So a network of two or three equals needs `--force` for a move. |
| One key is pasted twice into `rotate`, which the page had us assemble by hand. | It applied. That used up the operator's change for the day, and the new home too, since both keys must be new. | `init --join` prints the calls, and `amend` refuses equal keys. |
| A node has `[applications.bonds]` before the vote, as the page allowed. | It did not start, so a crash would have kept it down. | It starts, and warns. A name that resembles an unconfigured application's is still refused, or `legder` would silently run the built-in ledger. |
| `""` or JSON is given to `install` as an argument of its own. | The command dropped the first, and split the second at its comma. | Each is one text. |
| A backup from before a rotation is restored. | The node signs nothing. But `status` says that it is cut off, and mentions `recover-signer`. Only the log has `bad certificate`. | The page says what that means. Peers tell a refused key nothing, so the node cannot know. |

`status --wait` never returned on a validator without power, which was already known. It now waits for a vote only once power is announced.

## Files as people save them

Each file was written again in other encodings, line ends and spellings. None was misread, and none caused a crash.

| File | Variants | Accepted | Refused with a cause |
|---|---|---|---|
| `config.toml` | 28 | 22 | 6 |
| `balances.csv` | 64 | 23 | 41 |
| `validator.json` | 43 | 23 | 20 |
| `genesis.json` | 52 | 18 | 34, including those that make another genesis |
| A prepared vote | 16 | 12 | 4 |
| `workloads/changes.json` | 50 | 32 | 18 |

Sorting the keys of `genesis.json` makes another genesis, since [its hash covers each `config` as spelt](../../docs/reference/encoding.md). A CSV with bare carriage returns is refused for its header, which hides the cause.

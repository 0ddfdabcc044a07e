# The built-in applications changed their results, and a node that replayed dissented

**How it showed.** On b06c467 a transfer of an asset called "€" was rejected. The network was upgraded at a halt height, as the handbook says. A validator whose `data/` was then emptied replayed that height, dissented on `ledger`, and did not vote.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** Three fixes had changed results, yet the applications kept version 1, said nothing of where their rules begin, and an operator could not say it for them. We ran every script on both builds, also with "€" for each argument, and compared outcomes and roots:

| Change | In |
|---|---|
| [A reason escapes text beyond ASCII](reasons-depended-on-unicode.md) | `ledger`, `exchange`, `lending`, `names` |
| `tidy` is a method, where it was `unknown_method` | `names`, `escrow`, `auction`, `invoices` |
| [A full state rejects with `full`](state-without-a-bound.md); this one by reading | All twelve, and any other on the kit |

No root differed.

**Fix.** The twelve are version 2. `rules_from` in `config.toml` tells them where their rules begin, by the kit's flag `--rules-from`, as `megablock abci` already had it. An application with a `command` of its own is not told, so an earlier build can serve
as the earlier program beside this node. We tried that with b06c467, on an archive and with `snapshots = false`. The handbook says both.

We did not refuse the data of earlier builds instead. That would strand their chains, and a node with an empty disk would still fetch those heights from its peers.

**Tests.** `TestABuiltInApplicationSkipsTheHeightsBeforeItsRules`. `TestResultsChangeOnlyWithTheVersion` is for the next such change: it pins each application's reasons, roots, methods and limit to its version, and would have failed at each of the three.
It cannot see a change on a path that no script takes.

**Cost.** Every node of a chain that ran version 1 must have the line, and one that lacks it dissents as before, until the line is added. The last builds of version 1 already had the new results, and the handbook asks a halt of them too, since nothing simple tells them apart.

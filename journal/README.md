# Journal

Why the system is as it is. [The architecture](../docs/design/architecture.md) says what it is today. An entry is history: its figures
are of its time, and if its mechanism has been replaced, its first lines say so.

| Folder | Each entry gives |
|---|---|
| [decisions/](decisions) | A problem, every option with its figures, what failed, and the choice. A design that lost may lie beside it as a patch. |
| [runs/](runs) | What was measured or audited, at which commit and on what hardware. |
| bugs/ | How a bug showed, who found it, its cause, the fix with its cost, and its test. The open ones are in the [known issues](../docs/known-issues.md). |

Bugs are sorted by area: [consensus](bugs/consensus), [lanes](bugs/lanes), [execution](bugs/execution), [history](bugs/history), [api](bugs/api),
[client](bugs/client), [command](bugs/command), [node](bugs/node), [abci](bugs/abci), [kit](bugs/kit), [applications](bugs/applications), [evm](bugs/evm) and [tests](bugs/tests).

Begin an entry with `# Title`. `journal/index` then writes each folder's index from the titles.

The *target rig* is 100 validators on four-core virtual machines, in 4 regions 80 ms apart. A run's *yardstick* is the µs that one
ed25519 verification took on its machines. *The review of b06c467* is a search of that commit for bugs. The *earlier research* and
*early measurements* that some entries cite are not in this repository.

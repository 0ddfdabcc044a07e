# A newcomer's walk

The reader was a model that had written none of this. At 83abbd26 it read the README, `docs/`, the changelog and the commands' help, and no source or journal until the walk was over.
Two exceptions: for the Go client it read `go doc`, and for TypeScript the example that the guide links to.
The four validators were processes on two cores of a busy machine, started by hand. So systemd, packages, TLS and real links were not tried, and nothing here is a measurement.

## The walk

| Step | Result |
|---|---|
| `go install`, four `init`, and the handbook's `genesis` | The first start failed, and so did the second: see the first two rows below. The third voted. |
| A payment with an idempotency key from the command, repeated with and without `--deadline` | It paid once, and each repeat exited with 0 and the first receipt. The same key with another amount exited with 64. |
| The same from TypeScript and from Go, each run twice | Both said `paid` twice, and the balance rose once. |
| Two validators in turn get another build of the same source, while a script makes 40 payments | Each was ready about a second after its start. All 40 exited with 0, and the balance rose by exactly their sum. |
| A validator loses its whole home, and is restored from the handbook's backup | It voted and had all 2,294 earlier heights after 3 s. |
| A network of `ee4f8228` is upgraded by the changelog: a halt, `set format 4`, and two motions for the applications' rules | As written. A payment with a key was refused with its reason before the vote, and applied after it. |

The rolling upgrade changed no format or protocol, since no later release exists. `TestANetworkRollsToALaterReleaseUnderLoad` does that.

## Where the reader stopped or guessed

| What happened | Mend |
|---|---|
| **Stopped.** The handbook's `genesis` had `--application tips`, a program that a newcomer does not have, so the node did not start. [The last walk](handbook-walk.md) had stopped there too, and its mend was a sentence below the command. The reader had copied the command. | The command no longer has it. The handbook's test adds the flag itself. |
| **Stopped.** After a new genesis without `tips`, that node said that its data belonged to the first, although it had never run a height. It advised a new home, which means new keys and a third genesis. The handbook's remedy, to empty `data/`, was given only for a start under `init`'s own genesis. | The handbook quotes the error, and says that any start ties `data/` to its genesis. |
| **Stopped.** The treasurer's home had no genesis, and no page said that it needs one or led on to a payment. The error said what to do. | The handbook says so, and the payments guide has a whole example for the command. |
| `query ledger account` showed GBP and CHF on a network of USD, EUR and JPY, and no JPY. It looked like a wrong answer, but that record has four fixed fields. | The payments guide says which query to use. The record is part of the state, so it stays. |
| "Operator" meant a validator's, in `init --operator`, and the built-in applications', in `genesis --operator`. `init` also writes two different files named `operator.key`. | The handbook and the glossary tell them apart. The flags stay, since released scripts use them. |
| The glossary lacked receipt, height, mesh, operator, format, motion, member, seal and leap. It defined credit only as a lane's, and not as what pays for transactions. | It has a heading of its own, and a table for users before the one for the node's inside. |
| No page said how to run several validators on one machine. The help showed `--admin`. | One sentence |
| The Go guide did not say how to get the module, or a genesis or key into the program. The TypeScript guide did not say that a deadline is a `Date`. | They do. |
| "Replacing a disk" explained the backfill and gave no steps. One of its sentences could not be understood. | It begins with the steps. |
| The handbook said that `status` names the validators that have yet to upgrade. It named none, since it goes by the peer protocol's version. | The handbook says when it does. |
| After the upgrade, `status` from a client's home printed the same three long warnings for each validator. With 100 that would be 300. | It prints each once, with the nodes that give it. |
| `amend --help` claims to list the calls, and lacked `set format` and `application NAME joins`. | It has them. |

## What the changelog lacked

The upgraded network still had heights of 125 ms and room for 61,440 rows, and `status` asked for nothing more. The motions for those were scattered among the features, as were the new systemd unit and `capacity`.
They are now numbered steps, which were then followed on a second network of `ee4f8228`. There `earlier-heights` printed its motion, which was not passed.

A comparison of `go doc`, of every command's flags and of the default `config.toml` with those of `ee4f8228` found three changes to public Go functions that no step named: `Genesis.MaxLag`, `Genesis.ReadHeights` and `Row.Refilled`. No flag or setting is gone.

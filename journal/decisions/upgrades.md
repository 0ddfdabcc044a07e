# Heights from before an upgrade

## The problem

An operator followed "Upgrading" with a release that changed one record, and later wiped a node. It replayed from height 1 with the new
program, and dissented at height 6, for good. So did a new follower. Only a chain long enough for [a snapshot to be faster](replay-or-snapshot.md) would have escaped.

## Options

| Option | Against it |
|---|---|
| Take a snapshot whenever a replay goes wrong | A non-deterministic application looks the same, and would be mended in silence at every restart. |
| A height in `config.toml`, or beside the genesis | Every new follower and restored backup must be told, and it is wrong as soon as the earlier program is put back. |
| Peers say where they halted | A protocol of its own, whose memory ends once every disk has been replaced. |
| Every program keeps all its old rules | Still allowed, and the best for archives. It is too much to demand, and its failure is the same dissent. |
| **The program reports the first height that it computes** | The height must be agreed before the release is built, as for an Ethereum fork. |

The last was chosen because the fact belongs to the program, and so reaches every node with it. It decides no result: a false height
makes a node wait, or take a certified state and check everything after it. Upgrades that are ordered on the chain could later put named rules in its place.
The built-in applications serve any network, so [theirs is in `config.toml`](../bugs/kit/built-in-results-changed-silently.md) after all.

A node that has not been told [asks the validators](../bugs/execution/false-dissent-without-rules-from.md) before it dissents.

## What else was wrong

- **The halt did not wait for the applications.** It gave them five seconds. One that was down or replaying was left below the halt height, for the new program to
  finish under the wrong rules. A replay could even aim at a checkpoint beyond the halt, which never came.
- **The halt bound only history.** An archive whose history is ahead could not stop an earlier program in time. Each application now stops at the halt height itself.
- **A snapshot could end a true dissent.** A dissenter that restarted far enough behind imported the committed state, and voted again with its bug. It now runs the height that it got
  wrong, unless history or its rules no longer reach that, or its operator has deleted the application's data.

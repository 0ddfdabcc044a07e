# The replica's driver is a state machine

**Problem.** The driver was a ladder of a dozen checks before a session, and three loops that each ran heights: one at the tip, one for a replay, and one during a slow commit.
Its decisions were mixed with its calls, so the package had 62 lines of tests of its own for 3,265 of code, and every rule about when to hash or commit needed a whole cluster to test.

**Design.** `next(state)` in `replica/state.go` is pure, and returns one of sixteen actions. The driver observes the state, carries out the action, and does so again.
An error takes the copy back to `absent`, whatever its phase. Running a height and committing it are separate actions, so the three loops became three policies in one function.

| Phase | What it means |
|---|---|
| `absent` | The process has not answered. |
| `found` | It has said what state it has. |
| `restoring` | Catch-up may replace that state. Otherwise it is checked against history. |
| `following` | It has a session. A dissenting copy is here too, and runs only decided heights. |
| `diverged` | It has got a committed height wrong, and only another process can go on. |
| `halted` | It has done all that the halt height asks. |

All that replaces a state goes through the one action `restore`, in `restore.go`, so another way to fetch state changes nothing else.

**Options.** Dissent is a height in the state and no phase, since it outlasts the process and so crosses all phases.
Checks that need the disk stayed inside the actions `identify` and `open`. To make each a phase of its own would have added four phases that are passed once and in order.

**What it cost.** It saves no lines: the product's code grew by about 230, most of them the names and comments of the state. The executor's tests and the simulation passed unchanged.

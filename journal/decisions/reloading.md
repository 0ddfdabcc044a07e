# Changing who may connect without a restart

A revoked member was served until a restart, a renewed certificate was ignored, and a follower without members was an open door into a network of members.
Once validators keep history for a listed archive, letting a dead one go must not take a restart of each.

## What triggers a reload

| Option | Verdict |
|---|---|
| `SIGHUP` | It already stops a node that runs in a terminal, and a tool that renews certificates would need a hook. |
| A file watcher | It misses the swapped links of mounted secrets, and network file systems. |
| Read the files every second | Chosen. It compares states and not events, so removing `MEMBERS` later, or a key that follows its certificate, needs no rule. |

A half-written file could drop an archive, after which pruning takes seconds. So a configuration counts once it has read the same twice, and `config.Load` refuses one that has lost its end.
Removing the last member serves nobody. Keeping the old list, as after any other error, would have made that member irrevocable.

A follower keeps its peer number for the life of the process. Reusing numbers would hand one follower's rates, holds and standing to another.

## Who decides whether a follower is open

| Option | Verdict |
|---|---|
| The genesis | Members are each node's own choice, and existing networks have no such field. |
| Validators refuse an open follower's submissions | Reads would still leak. |
| Closed if any validator is | One faulty validator could shut every follower. |
| Open if any validator that answers is | Chosen. Then strangers have a way in anyway. |

The answer could have ridden on the standing's call, but a stalled validator refuses that call while it still serves history.
`api.serve_anyone` keeps the usual layout of private validators behind public followers. No gain was measured.

Left to build: members that are bound to their accounts.

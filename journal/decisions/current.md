# Current and ready

The first lease, which certificates extended, has been [replaced](../bugs/consensus/stale-node-passes-for-current.md) by a quorum's word. So the reasons against refusing in a stall hold only while a quorum is connected.

## The problem

A node refused reads only when it *knew* of later heights. One restored from an old copy, with its peers out of reach, knew of none, and answered 1 USD at height 5 where it had answered 7 at 77.
An application that was killed answered up to 41 heights back while it replayed. And a node was called stalled only if its links were down and the last header was old by the wall clock, so a chain
that one validator had halted for good said `live` and `ready` everywhere.

## When is a node current?

The engine's greeting settles the start. The hard case comes later: a node that sees no new height cannot tell a chain that stands still from one that goes on without it.

| Option | Chosen? |
|---|---|
| Refuse whenever no height has come for a while | No. In every stall nobody could read a balance, clients would avoid every node, and submissions would no longer wait in the lanes. |
| Go by the links | Not alone. They are up again before the node has learnt what it missed, and a paused process finds them as it left them. |
| Go by the age of the newest header | No: a wrong clock decides it. |
| A lease that certificates extend, and that a third of the power renews when none comes | At first. It cost nothing while heights committed, and [let a node pass off an old height](../bugs/consensus/stale-node-passes-for-current.md). |
| Ask a quorum all the time | Yes. It costs a small call to each validator every second. |

For up to the 5 s of the lease, a node whose links look well answers from before a cut. And a quorum's word can miss a height that was just decided, if no other node has assembled its certificate yet.
A client's `min_height` is the defence against both.

## Applications

Our first plan was to remember, for each application, the highest height that it had answered at. That misses an old copy after a restart of the node, and `GetRoots` followed by a `Query`. Instead a read of the newest state
takes the node's own height as its `min_height`. That needs no state, and is what the Go client did to itself already. The refusal blames the application and not the node, so a hung one costs only its own users.

## Ready

Ready means current, a height committed since the node found the network and within 5 s, and no application down or replaying. Without the second, restarting the nodes of a halted chain made it look well.
The client used to wait for *ready* to take a node back. It now asks only whether the node admits submissions, so neither a stall nor a dead application keeps it away.

An application that is dead everywhere now makes every node unready, and a load balancer would then drop them all. Calling them ready hid the fault. So `/readyz` takes the list of applications that matter to its caller.

`rejoin_s` goes by readiness, so it now includes the applications. With 4 validators at 2,000 requests a second, it was 1.5 s after the blackout of `crashes`, and 17.5 s for the wiped validator
of a shortened `absence`. After its even split had healed, `crashes` had no gap above 1.2 s. None of this has been measured with 100 validators.

## The signer's record

It lay in `data/`, which the node's own error message told operators to empty. It is now beside it, and a configuration that puts it back inside is refused. `trial` keeps both on one disk image, so that a wipe and a power loss strike both.

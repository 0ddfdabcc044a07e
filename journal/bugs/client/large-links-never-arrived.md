# A large link never reached a client behind a slow line

Found by a model-run test under stress at 5083a1bd (stress-2).

On a network with 100,000 opening balances, one change of validators locked the commands out at 50 Mbit/s. A search for links had 3 s in all, asked one more node for the same link every 150 ms, and kept nothing of a reply that it cut off. `Terms` was hedged like a small read.

All calls for links now share one list of downloads. A reply that brings 64 KiB in every 3 s has the line to itself for 8 s, and for longer if several do. It goes on when its caller's time is over.
A client with a directory, as every command has, saves large links and those that add an application.

A node that trickles a false reply can so delay a missing link by 8 s, and several by up to a minute. It delays nothing while no link is missing.

Tests: `TestALargeLinkArrivesOnceOverASlowLine`, in fake time, and `TestTheNextRunKnowsAnInstalledApplication`.

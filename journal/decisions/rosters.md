# Changing validators, rules and prices while the network runs

## The problem

The validators were fixed at genesis: a stolen key could not be replaced, and an application's upgrade halted all twelve. [The charter](charter.md) gave the chain a place for changes,
but some 47 files took the roster once, at their start. [The guide](../../docs/run/council.md) has the result.

## Choices

**One book, and an era for each roster.** A certificate, a vote or a polka is judged by its own height's era. Soft counts (lanes, standing, witnesses) and result reports use the era of the open height.

| Option | Why not |
|---|---|
| Open the whole node again at each change | It drops every client and every application's session, on all validators at once. One reopening took 0.14 s to `started` and 0.25 s to running applications, with two applications and tiny state, and the mesh then needs its round trips. |
| Arrays that grow | About thirty of them in eight packages, most read without a lock, and followers are numbered after the validators. |
| Arrays of 4,096 slots | The engine makes three for every height, and loops over them for every message. |

So a run reserves 16 spare slots, which are vacant validators without power, and opens itself again only when it outgrows them, or takes new keys. Slots are never reused.
The lanes' limits stay those of the genesis's size, because validators must agree on them whenever they started.

**The engine's session goes on.** CometBFT hands each new state to our store before it takes it up, so we put the three sets of validators there, and `FinalizeBlock` returns no updates.
Updates would have needed the exact height, which a node that jumps may learn late. A session whose book has grown behind it starts afresh.

**The engine may run ahead of the book.** It takes no certificate whose header names other validators than the book does, and blames nobody for one. A liar gains nothing by that which silence would not give it.
A key signs only while execution is within 40 heights, and the notice is 64.

**Links left the history's database.** A node needs them before it knows its peers or its own slot. They travel over the mesh, and not the API, so a network for members needs no token for them.
A call for links pins no key, since the validator at that address may have changed it, and the links prove themselves.

**Both keys change together.** A header names only consensus keys. With a new node key alone, a client would have gone on counting a thief's word that a transaction had lapsed.

**The signer's record passes to the new key.** A fresh one would have let a restored image sign twice: it would change keys again, and believe that the new one had never signed.

**A quorum that vouches is that of two heights above the newest certificate.** [`spec/handover.pml`](../../spec/handover.pml) shows the double signature that the open height's roster allows.

**An added application makes each node open itself again,** in turns over 32 heights. Some hundred places take the applications from the genesis, so the node runs on a wider genesis that keeps the network's hash.
Manifests, heads and placements have only their own height's parts, and a missing part reads as unnamed, which the first heights of a chain already needed. The application is not a node's reason to be unready until it has run there once.
A node was back in 45 ms, and its applications 100 ms later, with tiny states. Large ones take as long as any restart, and with under four validators the chain waits for each.

**A suspension leaves queued singles alone.** The plan settled them as refused, in the application's own sub-block, which needs a path through execution that works without the process. Not built.

**Whoever cannot pay falls back on the public,** so a row is never worse than none. The public's debt is one number for each application, in the head. The door leaves an eighth of that quota alone, since all validators admit at once.

**The public buys no growth.** A quota refills and state stays, so any rate would fill an application in the end: 100 records a second take about two hours for 128 MiB.

## Figures

`go test ./e2e/upgrade -run ChangesUnderLoad -long -v`: 10,000 transfers a second from one shipped client, no delay between nodes, blocks of 125 ms. One run, on 32 cores that others had loaded to between 40 and 50, so only the gaps are worth much.
Each phase runs from its vote to 24 heights after its start. No transaction failed.

| Phase | Nodes | p99 | Longest gap between receipts |
|---|---|---|---|
| Calm | 7 | 163 ms | 146 ms |
| Seven join | 14 | 227 ms | 191 ms |
| They take all the power at one height, and the founders are removed | 14 | 214 ms | 156 ms |
| Two replace their keys | 7 | 187 ms | 149 ms |
| One is killed, and removed | 6 | 176 ms | 164 ms |

In the simulation, 6 of 150 seeds of whole nodes come to a change of roster, since that takes a motion and 64 heights. It only scales the powers, so that every check holds across it.

## What failed

- **Hanging up on removed validators at the change.** When all three were replaced at one height, the chain went on, and the client hung: none of its endpoints ever showed it a certificate of the new era.
  Newcomers could also have been cut off from the only copies of the last batches. A leaver now stays connected for 64 heights, without power. A replaced key does not.
- **`UNFUNDED` came back as `OVERLOADED`** for a window after each start, by the rule that a refusal for backlog says that the bytes are not on their way. The client then tried for a minute. It now gives up after five.
- **A wiped node took true links for forgeries,** if the one that it had asked for came by another way meanwhile. It then asked for ever. The black-box audit found it.
- **A wiped validator stopped on a true block** whose header named a roster that it had no link to yet. The votes verified, since the keys were the same, and CometBFT panics when a quorum votes for a block that it finds invalid. Such a block no longer reaches it. Two of 1,500 simulated networks found this.
- A copy that lacked the rules opened and closed a session ten times a second, and logged each. It now stays away.

## Left to build

- Retiring an application, and a check that the validators have an added one's program.
- See [the trial of changes](changes-under-load.md), which came next.
- An ABCI application's next program is put in place by hand, so that application pauses for as long as two thirds of the operators take.
- Prices in a new network, a client that finds the growth that it needs, the cashier, and the charge in the receipt.
- The client's endpoints never grow in number, and it learns of a move alone only from `Terms`.

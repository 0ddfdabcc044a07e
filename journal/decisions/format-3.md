# Charter format 3

Several bugs can be mended only by changing a result of ordering, and even a rejection's words are in a root. An old chain must replay, so each such change goes behind the format of the charter in force.
A halt height could not carry them, since a replay would not know it. [The reference](../../docs/reference/charter.md#format-3) has the rules.

The format should change once. So it stayed behind a build tag until it was complete. A new network now starts with it, and `status` asks an old one for the motion. Any further change of a result needs format 4.
Builds from 720fe602 on had earlier forms of it. None of them was released, and a chain that one has run under format 3 may not replay.

| Rule | Mends |
|---|---|
| `rotate` takes no consensus key that the roster has. | Two rotations in one transaction changed only the node key, which clients do not notice (K65). |
| Above 2^63, a reference lies at most 2^20 above the account's highest. | A key could leave its successors no reference (leads-5). Smaller numbers stay free, so that times can serve as references. |
| The free row legs of a node key, an operator or the council have a ration of their own. | One validator had others' changes of keys refused (leads-7). |
| A config has at most 64 levels. | The bound was that of Go's library (door-1). |
| `rotate` moves the node key's rate, and `add` gives one. | New keys could not pay for due work (apps-3). It needs the next rule, or an operator could name another's account and take its rate. |
| New keys prove that someone holds them. | [consensus-4](../bugs/consensus/operator-names-a-followers-key.md) |
| A new council must accept. | [outside-12](../bugs/command/mistyped-council.md) |
| The genesis names the operators. | [K72](../bugs/consensus/node-key-named-the-operator.md) |
| A result says whether it used its reference, and what its rows cost. | [clients-10](../bugs/client/reference-missed-a-known-fate.md), [leads-4](../bugs/command/charge-left-out-a-row.md) |
| A charter has the hashes of configs. | [stress-1](../bugs/history/large-link-never-crosses-a-thin-line.md) |
| A config can be corrected. | [outside-6](../bugs/abci/config-slip-was-taken.md) |
| Further holdings of an issued asset can be bought, and founders get some for nothing. | [apps-9](../bugs/execution/holdings-were-used-up.md) |
| An application is told what growth is free. | [K68](../bugs/kit/free-growth-opened-the-reserve.md) |
| A bundle ends once it is past its `not_after`. | [watch-4](../bugs/execution/late-bundles-filled-the-room.md) |
| One leg with times runs as a bundle. | [pendulum-3](../bugs/execution/queued-file-applied-after-its-end.md) |
| All rows together have a bound on their ranges. | [A record too long to fetch](../bugs/history/record-too-long-to-fetch.md) |
| A precommit's time carries a fence. This rule and the next change no result, and need every validator to follow them. | [K44](stints.md#the-fence) |
| No header is refused for its time. | [A slow clock's halt](../bugs/consensus/slow-clocks-stopped-the-time.md) |
| An answer to a greeting passes on all stints. That changes no result either, but an earlier release could not read it. | [K44](stints.md#hearsay) |
| A change of council clears the votes. | [tally-2](../bugs/execution/votes-outlasted-their-operators.md) |
| An operator yields to the council within a height. | [spanner-9](../bugs/execution/operator-overrode-the-council.md) |
| Those who govern get rows beyond the limit. | [tally-3](../bugs/execution/full-table-shut-out-operators.md) |

## Choices

These were argued, and not measured.

**A new network's format is in its genesis.** `adopt` must go on writing 2 for any other, or every old chain's first charter would change. A vote in `adopt` would have kept the genesis's encoding, but the operators had to go there anyway. An earlier release now refuses such a genesis at once, and does not dissent later.

**The call that changes the format has two readings,** since [earlier releases have certified its rejection](../bugs/execution/early-vote-spoilt-the-history.md). `set format 4` will need the same: today's rejection of it is among the pinned roots.

**Marks are a sibling in the receipt's path,** as outputs are. A flag in the status byte would have broken every reader of receipts at each account's first reference. Only readers of a part's whole results must change.
A single's row is bought at ordering, and its result may come heights later. So the charge is kept in the placement and the leftover, and pinned by the head.

**A proof is an argument,** and no seal. The new machine makes it offline, it never expires, and all voters send the same bytes. A remote signer signs only votes, so the council may vouch for a consensus key. An operator alone may not.

**The council is handed over in two amendments.** To make the successor a party would have needed its seals on every vote. A mistyped operator needs no such rule, since the council can replace it.

**The first 1,024 holdings stay free.** A price on all would have broken every bundle that works today.

**Forgotten ranges of references (K101) are a limit.** A row of b bits has 2^b states, and b + 1 numbers can be used in twice as many ways. So two different sets of used numbers leave the same row, and some number is in only one of them.
Ordering sees only the row. It must either run that number again in the one case, which pays twice, or refuse it in the other, where it was never used. A larger row only moves the bound, and the council can grant one.

**No application is removed (K98).** Parts are numbered for good. A mistaken one can be suspended and its config corrected, and then costs only its name and one of 64 parts.

**Left out:** K100, which lies in the kit's results, and so needs no format.

## Tests

Those that call `format3Mends` show a bug under format 2, and its absence under format 3.
`TestNodeLegsOfFormat2KeepTheirResults` orders nearly 9,000 random transactions of node legs, and compares the roots with those that 5083a1bd computes.
`TestNodeLegsOfFormat3KeepTheirResults` and `TestAPricedChainOfFormat3KeepsItsRoots` pin those of format 3. A third of the simulation's worlds of whole nodes begin with it, and a third vote for it.
`TestAChainOfTheFirstCharteredReleaseGoesOn` passes the motion on a chain of 5083a1bd, and has a new archive replay all of it.

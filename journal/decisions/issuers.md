# An issuer controls its money

**The problem.** A trial as a new consortium froze a bank in its own application, and the bank still moved that asset in the ledger. The ledger had no freeze even for its own currencies, no currency could be added, and the exchange had six fixed pools.

## Where the policy lives

| Option | Why not |
|---|---|
| In the node's state, and sent to each application with every call | A segment runs under the terms of the height that ordered it, however late. So the node would keep each version of every list for its backlog, its replays and its snapshots, and the protocol would carry lists of any length. |
| In the ledger alone, with a check by the node on each purse | A trade within the exchange has no purse. |
| A copy in each application, which checks the issuer's key itself | Each would have to learn who issues a new currency, which is the same problem. |
| A copy in each, changed by a leg that reads its bundle's context | Every leg of every bundle would carry all its bundle's calls. |
| **A copy in each, changed by an order in the purse** | Chosen. The node already lets only its issuer add or remove an obligation, so an order cannot be forged, and a bundle is atomic. The node and the protocol do not change. |

The cost is that an application which the bundle leaves out is not bound. The clients find all that have the method, and name the rest.

## Keeping transfers parallel

The ledger's transfers are [postings](postings.md): they are rehearsed on all cores without any state, and any read ends that. We had planned a flag in each account's record, and reads that a later write would void.
Neither is needed. Only an order changes a policy, and a single has an empty purse, so a policy is constant during a segment, unless [joined legs](joined-legs.md) carry one. A rehearsal therefore reads it straight from the segment's base, and the rest of a segment runs serially after such an order.
Each call remembers its assets' policies, so an asset without one costs a comparison of names. An asset with one costs a read for each account, on all cores.

`BenchmarkBuild -txs 10000 -builds 15`, three times each on three cores of a busy machine, in microseconds a transaction. No asset had a policy, and both builds took two passes.

| | Before | After |
|---|---|---|
| A proposal's serial path | 8.9, 8.0, 6.8 | 8.5, 8.0, 7.8 |
| The applications' CPU, mean | 13.4, 13.7, 14.2 | 13.5, 14.7, 14.2 |

A leg that is barred is rejected only once its method has succeeded. So `Give` needs no error, no method has to pass one on, and no code depends on the place of a check among the steps.

## What counts as moving

A frozen holder could borrow euros against its dollars and walk away, so drawing on a market moves the collateral. It could release an escrow to an accomplice, so collecting moves the payer's money. A route through a paused asset moves that too.
A frozen borrower cannot be liquidated in that asset, except under the issuer's warrant.

## A frozen provider

At first a freeze held only a provider's shares, and a tester had a friend buy the asset out of the pool before the issuer could seize it.

| Option | Why not |
|---|---|
| Stop a pool while it has a frozen provider | One share of a frozen account would stop everybody's market. |
| Value the shares as of the freeze, once they are next used | The pool must stop trading that part at once, so the freeze has to find the pools anyway. |
| **Unwind the account from every pool with the asset, as the exchange heeds the freeze** | Chosen. |

We had rejected that because a holder with shares of enough pools could make the leg too costly to run, and so undo its own freeze everywhere. An account may now provide to 64 created pools, which one record lists.
The leg adds no record and emits one event, so neither the price of growth nor the limit on outputs can stop it. An account that is unfrozen must join its pools again.

A supplier to a lending market needs none of this. Others can borrow its asset, but its claim stays in that asset, and cannot be turned into another.

## New currencies

The node counted only the genesis's assets, and those named after their application, so a new currency would have been `ledger-JPY`. Under format 4 a name without a hyphen belongs to the first application that lists an asset.

Lending still has four markets, which lie in one record.

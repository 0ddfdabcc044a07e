# Solidity: several EVMs, and bundles across them

**The problem.** A consortium that tried the product turned it down because its members have Solidity contracts, and only Go had a kit. Shipping an application also meant copying a program to every machine.
We wanted an EVM for each institution, running in parallel and failing apart, with one bundle across them and the built-in applications. [The reference](../../docs/reference/evm.md) has the rules that came out.

## The interpreter

We use go-ethereum 1.17.10, unforked. We found no maintained interpreter in Go under a permissive licence. It is under the LGPL, so it lives in a module and a program of its own, and the packages carry the source to relink it.

Its `StateDB` is an interface, so the state is the kit's tables and there is no Patricia trie. A throwaway prototype ran, sealed and committed an ERC-20 transfer in 33 µs that way, against 134 on go-ethereum's own state in memory. The price is that there is no `eth_getProof`.

**Conformance.** On ethereum/tests at 68bd41457b, 17,949 of 17,959 cases pass for each of Cancun and Prague. The other 20 fail on go-ethereum's own state too. That commit has no cases for Osaka,
so we also ran all 17,959 of Prague's under Osaka's rules on both states, and the roots and logs were equal. Those tests are not in the project. CI compares the two states on random programs.

## Gas

| Option | Verdict |
|---|---|
| A gas field in the transaction, with prices and shares of its own | Every queue and bound in the node would have to learn a second unit. |
| A fixed allowance for each leg | Either too little for a deployment, or too much for a flood. |
| **Bytes buy gas** | No new rule in the node. The cost is padding: 256 gas a byte makes the largest transaction 65 KB. |

The prototype had the padding as the first argument. That moved the offsets of feeds, and made every user type an empty one. As an optional last argument it does neither.

The bound on a bundle, 2,000,000 gas in an instance, assumes 40 to 50 million gas a second. The prototype had found BLAKE2 the slowest after `ecrecover`, and that was wrong. These are go-ethereum's own benchmarks without cgo, on one core of a busy machine, where a recovery took about twice as long as on a quiet one:

| Precompile | Million gas a second | Weight | Weighted |
|---|---|---|---|
| `ecrecover` | 6.6 to 7.4 | 16,000 for 3,000 | 35 to 40 |
| BLS12-381 MSM of one point, G1 and G2 | 12 to 15 | 3 | 36 to 46 |
| KZG point evaluation | 17 | 3 | 52 |
| BLS12-381 pairing, maps | 26, 28 to 30 | 2 | 52 to 60 |
| P-256 | 41 | none | |

Repricing them for contracts would have broken gas estimates and the state tests, so the weights count only against the allowance. KZG's setup takes 2.5 s of CPU to load.
At the start it would compete with the replay, and every short-lived copy of `megablock conform` would pay for it, so it loads a minute later.

## Envelopes

The prototype's `send` stopped at the first transaction that could not run, so an envelope could hold only one sender's. It now skips such a transaction, and a gateway packs many senders into one.
A transaction's result must not depend on its envelope, since anyone can wrap it anew. So too little padding skips it, and it fails only if no envelope could hold it.

The gateway syncs a transaction before it returns the hash. It learns what became of one only from its index, and never from an envelope's `nonce_low`: after a restart, that is the usual fate of a transaction which has run.

## The purse

Port is a Solidity contract whose transient storage is the purse, and not a precompile. The EVM's own rules then undo it at a revert and guard it in a static call. A precompile would need a tracer to learn its caller, which turns off the interpreter's fast loop.

## A leg's context

An application asks in its `Info`, and not in the charter, since a flag at `install` could be forgotten and would leave an instance that silently lacks it. Every version that the node names goes back to an `Info` of the running process, so no call can miss the request.
The node keeps only a pointer to the transaction for each leg, and encodes a context only for those who ask.
The context has each fed value by itself. Deriving those from the call would let an application that returns arbitrary bytes shift the boundary between two feeds.

`eth_signed` covers its own gas limit and not its padding. With the padding signed, a client would need a valid signature for each dry run. With neither, a relayer could starve an inner call whose failure the contract catches.

Two things went wrong where this met other features. A repeat with the same reference ends its dry run as a duplicate, finds no padding, and so looked like another payment: payments are now compared without padding.
And a method behind `appkit.Since` appeared in the schema of earlier rules, which would have changed the hash that the charter has for the oracle.

## Speed

Recovering senders was 70% of the CPU of an instance and its gateway together. On one busy core, go-ethereum's library without cgo took 238 to 251 µs, and secp256k1-voi 134 to 154. We use the second for senders, and tests hold it to the first at the edges. The precompile stays go-ethereum's.

The first version missed three of our goals: 25,000 transfers a second in one instance, twice the rate of `geth --dev`, and a bystander's p99 within a fifth of its calm one.

| One validator on eight quiet cores, one instance | Transfers a second, in three runs |
|---|---|
| With go-ethereum's recovery | 17,799; 15,512; 17,390 |
| With secp256k1-voi | 15,925; 17,583; 17,771 |

So the quicker recovery saves CPU, and does not raise this rate. We had guessed that recovery was the limit. A second instance raises the rate by a fifth to a half, so the limit is more likely the one goroutine that executes an instance, at about 57 µs a transfer with the waits of its height.

A profile of `BenchmarkTransfer` bore that out. On a busy machine that goroutine took 87 to 91 µs a transfer, of which the interpreter's loop was 31 to 34. The rest went to decoding, to setting up an interpreter and a journal for each transaction, and to 256 allocations.
Transactions are now decoded ahead, beside their recovery, and an envelope has one interpreter and one journal. That leaves 60 µs and 94 allocations, and half of the time is in go-ethereum's loop.

The gateway's limit was another. The RPC server answers the requests of a batch in turn, and each transaction had its own sync. It now syncs once before any answer leaves, and reads its index outside the pool's lock.

| Eight quiet cores, three runs each, in turn | Before | After both changes |
|---|---|---|
| Envelopes, which only the first change touches | 19,529; 17,749; 17,632 | 21,347; 21,643; 20,955 |
| JSON-RPC | 9,714; 9,693; 9,145 | 13,030; 13,015; 14,817 |

We did not build speculative execution of an envelope's transfers on several cores. With skewed holders most transfers write a slot that another of the same height writes too, so we expect most to run twice.
An envelope could also carry its senders' keys, so that validators verify a batch in place of recovering each. That would save CPU, and not raise this rate.

### The limit was not the interpreter

A profile of a running instance at 22,900 transfers a second refuted that guess. The executing goroutine was busy 56% of the time, at 24 µs a transfer, which would allow about 40,000. Recovery took 155 µs a transfer and used only four of the eight cores. So we again built no parallel execution.

| Found | Change | Its gain by itself, on a shared Xeon |
|---|---|---|
| For each entry of a page of history, the node read and hashed that entry's whole late segment. | It parses the segment once. | The node fell from 1.8 cores to 0.4. The rate stayed at 22,400. |
| The workers of `Expect` and of an execution were together more than the threads. | They share all threads but one. | From 21,100 to 23,000, in one pair of runs. |
| A worker that met a recovery under way waited for it, which can keep two in step for a whole envelope. | It takes the next transaction. | Not measurable there, since the host was taking a third of the cores. |
| The gateway scanned the padding for each transaction, and looked up hashes that no block could have. | It does neither. | These were 3% and 6% of its profile. The rate did not change beyond the noise. |

With all four and 50 ms blocks, [the rate](../runs/figures-until-2877b42a.md#evm-instances) on the EPYC is 24,500 to 29,600, where it had been 21,000 to 21,600 with 125 ms blocks. One run of three is below the goal.
A validator is 3.4 times as fast as geth's best run, or more. With its gateway on the same cores it is 2.2 to 2.9 times as fast as geth with a block each second, and 1.9 in the one pair with blocks on demand.
The gateway and the instance each recover every sender, which is half of their CPU. A quicker recovery is the next step.

## Isolation

[Singles and a quota of bundles](bystanders.md) mended most of what the last paragraph here describes. For the rest we inferred two causes from the code: that one costly bundle adds 37 ms to a height, and that some heights wait up to 500 ms for a busy application. [Later runs](bystanders.md#validators-that-are-close-together) confirmed the second, and showed that the 37 ms were three bundles.
With 125 ms blocks the quota is larger, and one disturbed run gave 216 ms against 140.

We also built [a ration](evm-ration.patch), which an application keeps by its own clock within each call. It needs no memory of earlier heights, so it should hold as a flood begins too. On the shared Xeon a bystander's p99 was 390 ms with neither, 95 with the ration, and 96 with the quota, in one run each.
We kept the quota, since it needs no change of the protocol and covers every application.

Before those changes, sixteen payers that burn gas in one instance raised another's p99 from 139 ms to 253 with singles, and to about 310 with bundles. We had not measured where that time went. For bundles we guessed the proposer's pace of 150 ms, which they may fill.
For singles we wrongly guessed the wait for a busy application before a height leaves it behind. Both would be mended in the executor, and not in the instance.

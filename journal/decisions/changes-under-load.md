# Amendments under load

## The problem

[Changes of the charter](rosters.md) had been tried with two applications, tiny states and no checker. The target is 7 validators of 3 cores at 10,000 transactions a second, with every validator and key replaced,
and an application added, upgraded and suspended, amid crashes: no gap over 1 s, and the other applications' p99 within a tenth. **The p99 rose by a quarter while nodes reopened themselves. With [changes in place](#changes-in-place) it rises by 5%.**

## The workload

`workloads/changes.json` passes its motions with `megablock amend`, so the command's own refusals count. The checker derives each roster, rule and suspension from the votes in the chain.

- **Successors join two at a time, on cores of their own.** With all seven beside their validators, the p99 was 2.5 s and blocks took 400 ms, which says nothing about machines of their own.
- **There is no delay between nodes.** `trial` adds delay by `mesh.dial`, and a node refuses a name there that it does not know yet. So a tenth is only 19 ms.
- **The baseline has crashes at about the same rate,** and `p99_ratio` takes the phases of change together. In one phase of 15 s, the p99 would say whether its crash hit the proposer.

## Figures

`trial run workloads/changes.json` at ec85bbac, twice, on 32 cores of an AMD EPYC that ran nothing else. One ed25519 verification took 76 and 91 µs. Every phase but the last has one crash.
No rule was broken and every request was answered.

| Phase | p99 in ms | Longest gap in ms |
|---|---|---|
| Baseline | 186, 193 | 160, 205 |
| Two join; an upgrade | 199, 226 | 153, 174 |
| They take over; an application is added | 860, 237 | 895, 181 |
| Two join; two get new keys; a suspension | 288, 525 | 357, 166 |
| They take over; the suspension ends | 185, 191 | 149, 152 |
| Two join; two get new keys | 240, 388 | 205, 270 |
| They take over | 187, 188 | 153, 142 |
| One joins; two get new keys | 192, 202 | 148, 170 |
| It takes over | 185, 198 | 147, 166 |
| It gets new keys while it is down | 185, 198 | 141, 154 |
| **All those, over the baseline** | **1.26, 1.27** | |
| One is wiped, and votes again after 11.5 and 13 s | 186, 188 | 159, 145 |

A handover costs nothing. The miss is in the phases in which nodes open themselves again. Two new keys beside a crashed validator leave four of seven until one is back.

Such a reopening takes 0.85 s under this load, and 0.04 s with empty stores: 0.11 to stop, 0.17 for settings and applications, 0.18 for the batch log, 0.2 for history, and 0.17 for the window of IDs.
Adding an application, by itself, took the p99 from 171 to 235 ms, and cost each node 3.7 s of CPU (one run, on a shared machine).

## Changes in place

| Option | Verdict |
|---|---|
| Keep the stores and the window across a reopening | Not built. By the figures above 0.3 s would remain, every client would still be dropped, and two new keys beside a crash would still stop the chain. |
| Take the applications from the book, and hold two pairs of keys | Chosen |

- **Applications.** The executor starts a replica when the book gains one, 64 heights before it is needed. Each open height has its own list, so nothing grows under a build.
  The new copy leaps over the heights before it. It used to read all of history, which is the likely cause of the 3.7 s.
- **Keys.** Halfway through the notice the engine gets the next pair, and from then on picks by height. The mesh dials with the new key before it hangs up, and so do its peers.
- **A node still reopens** if it was away for that half, or if a remote signer or an application over TCP knows it by its key.

The same command at ad19641a, once, on the same kind of machine (82 µs): **it passed, with a ratio of 1.05 and no gap over 283 ms.** The baseline's p99 was 181 ms, and the wiped validator voted after 11 s.
Other changes lie between the two commits. The phases show each gain by itself:

| Phase | p99 before, in ms | After |
|---|---|---|
| An application is added | 860, 237 | 190 |
| Two get new keys beside a crash, while two join | 288, 525; 240, 388 | 213; 205 |

## A thousand amendments

Seeds above a billion pass five amendments each: they add, reweigh and remove validators, replace keys and add an application. A storm strikes near each start, and adversaries go on voting with retired keys.
They have a range of their own so that every other seed keeps its history, which we compared for the first 120.

Seeds 1000000041 to 1000000240 made 1,000 amendments and 875 changes of roster. Three failed, by a fault of the test: a lemma took an unnamed application's root for zero. With that mended all passed.
A seed costs about 7 s of CPU, so CI runs eight, and seven planted bugs. Two more do not suit the seeds: reports weighed by the first roster were not caught within two minutes, and a roster that starts a height late made the run spin.
Two scenes catch those in 0.1 s each. They play the four heights around a handover, with one quorum that counts only before it and one only from then on.

Reading found that a snapshot took a record for a lie if it had an application that the node did not know yet. It now fetches those links first.

## What it found

| Finding | Mend | Gain |
|---|---|---|
| Adding an application restarted the other twelve on every node. | Their processes outlive a reopening. | That phase's p99 fell from about 800 to 214 ms, against 199 in the calm (one run each, shared machine). |
| The first mend did nothing with 3 cores. Package `spare` raises the node's `GOMAXPROCS`, so each application's environment looked changed. | It is read once. | Part of the above |
| A validator that reopened or left took work until the last moment. | For four heights before, it admits nothing and passes its turns, if over a third stay. | Not measured alone |
| The Go client turned to a successor, but its open stream stayed with the removed validator until that was stopped. | A stream moves too, and the old one stays 16 heights for receipts. | 886 failed attempts in a handover without a crash; afterwards 243 to 394 with one |
| A validator without power had the last turn to reopen, just before the same charter gave it power. That is the likely cause of the gap of 895 ms. | It has the first. | Made after the runs above, and not measured |

From reading, and each now with a test:

- `amend` counted a validator as ready for keys that were not in its home. Status now shows the keys that wait.
- With `committed_reads`, an adapter given `--rules` too early ran the earlier program's last block again. That is safe only at a halt, where no copy can have settled it.
- The TypeScript client began each run from the genesis. It now keeps links, in the Go client's layout.

## Upgrades at a halt

The manual no longer offers them for an application's results, and the steps by hand around `--backlog-from` are gone. **We deleted none of the code,** since a replay of a be37683 chain with such a halt needs each piece:

| Piece | A replay needs it |
|---|---|
| `rules_from` in its three forms | to keep the later program off the earlier heights |
| The drain of the backlog at a halt | because the network ran that work by the earlier rules |
| `--backlog-from`, and the inherited block | because the network ran that work by the later rules |
| The refusal of earlier work | Upgrades by vote use it too. |

Three known issues ended. A halt gives up on a backlog after five failures. [That was once rejected](../bugs/abci/backlog-across-an-upgrade.md) for the copy that would stay down under new rules,
but now the next program has the same rules, and can run it. A node at its halt height neither sends nor takes reports, so it raises no false dispute. And `megablock conform` checks the refusal.

## Left

- The council cannot set the block interval. Clients, the length of a term and the lanes' limits all take it from the genesis. And format 2 rejects that call, so a replay would need a new format to accept it.

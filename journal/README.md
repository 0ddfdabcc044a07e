# Journal

Why the system is as it is. Each entry gives a problem, the options, what was measured, and what went wrong.
[docs/architecture.md](../docs/architecture.md) has the result, and the words that are used here.
An entry is history: its figures are of its time, and if its mechanism has been replaced, its first lines say so.
The *target rig* is 100 validators on four-core virtual machines, in 4 regions 80 ms apart. A run's *yardstick* is the µs that one ed25519 verification took on its machines.
The *earlier research* and *early measurements* that some entries cite are not in this repository.

| Entry | Question |
|---|---|
| **Execution** | |
| [bundles](bundles.md) | How can legs in several processes apply together without a call for each? |
| [executor](executor.md) | How does each segment run once, and a slow application hold up no other? |
| [turns](turns.md) | Whose bundle goes next, when one can hold up all behind it and keys are free? |
| [scheduler](scheduler.md) | How do heights keep their pace under a surge of bundles, with nobody starved? |
| [rations](rations.md) | Why did a first way to ration floods of singles lose? |
| [scouting](scouting.md) | What does a bundle cost its proposer, and can a rehearsal or shared memory make that less? |
| [rehearsal](rehearsal.md) | Why did a surge leave cores idle, and why did the rehearsal win at its second try? |
| [isolation](isolation.md) | Wait for a slow application or leave it out? Trust only oneself, or reports too? |
| **Consensus** | |
| [consensus-engine](consensus-engine.md) | How much of CometBFT to use, and at what price? |
| [termination](termination.md) | How did one validator halt the chain for good, and why does every height end now? |
| [pacing](pacing.md) | Who keeps the block interval, and what does a dead proposer cost? |
| [probation](probation.md) | Why did a faulty third break the limits under load, and what should its turns cost? |
| [budget](budget.md) | Where do the waits of a round come from, and what does a failed one cost? |
| [bench](bench.md) | How did proposers that failed lose their turns? It has been replaced. |
| [proposers](proposers.md) | Who proposes, what does an absent proposer cost, and how long can a faulty third keep honest builders out? |
| [lost-rounds](lost-rounds.md) | How could a faulty third fail the round of a timely honest proposer? |
| [signer](signer.md) | How does a key never sign twice, even with an empty disk or an old one? |
| [model](model.md) | How can every run of the real lock, round and recovery rules be searched, and what did that find? |
| **Transactions on their way** | |
| [lanes](lanes.md) | How do batches reach everyone, through gaps, withholding and overload? |
| [polls](polls.md) | How is withheld data fetched before the round that needs it, when anyone may lie about it? |
| [doubt](doubt.md) | Whose complaint should put a lane on the slow path? |
| [blame](blame.md) | Who remembers misbehaviour, for how long, and what should a withheld batch cost? |
| [signatures](signatures.md) | How cheap can the node's largest cost be made? |
| [spare-time](spare-time.md) | How are signatures kept from slowing a build? |
| [mesh](mesh.md) | How do votes stay ahead of batches, and who counts as up? |
| [batch-log](batch-log.md) | How are millions of batches found by digest, without an index in memory? |
| **History and clients** | |
| [receipts](receipts.md) | How does a receipt get out soon, and a duplicate find it? |
| [receipt-index](receipt-index.md) | How is a receipt found by its ID, cheaply and never wrongly? |
| [client-trust](client-trust.md) | What may a client believe of a reply that has no proof? |
| [client-routing](client-routing.md) | Where does a client send a request, and when does it send it again? |
| [client-survey](client-survey.md) | How does a client learn that a transaction is lost, when no height commits? |
| [api-bounds](api-bounds.md) | How is what a stranger can hold of a node bounded, without capping a gateway? |
| [reads](reads.md) | What may answers cost a node, and how does it know its members? |
| [replay-or-snapshot](replay-or-snapshot.md) | How does a node that was away choose its way back? |
| [catchup-sharing](catchup-sharing.md) | How does neither a peer nor an application keep a node from catching up? |
| [tail](tail.md) | What set the p99 when copies stalled, links were slow or a third lied, and must a wait grow with the backlog? |
| [returning](returning.md) | How soon is a validator back, and what does a stall on every validator cost the rest? |
| [backfill](backfill.md) | How do receipts survive when every disk is replaced in turn? |
| [late-work](late-work.md) | How does a megablock that draws on many cuts cost only its own size to read? |
| [replay-speed](replay-speed.md) | How fast is a replay with all twelve applications, and where does the time go? |
| **Applications** | |
| [application-protocol](application-protocol.md) | What crosses the process boundary, and how often? |
| [kit-api](kit-api.md) | How little can an application's author write? |
| [store](store.md) | How does the kit hash, branch, prove and save its state in time? |
| [money](money.md) | Where do the twelve applications keep their balances, and how does a payment find the right object? |
| [abci](abci.md) | How does an ABCI application, which cannot branch, take part? |
| **Operating** | |
| [processes](processes.md) | Who starts a validator's thirteen processes, and how do they end? |
| [upgrades](upgrades.md) | How does a node get past heights whose rules its program no longer has? |
| [current](current.md) | When may a node answer for the newest state, and when is it ready? |
| [page](page.md) | What web page can a busy validator afford? |
| [guides](guides.md) | What keeps the guides true, and what should raise an alert? |
| [growth](growth.md) | Does a validator that runs for long grow, in memory or on disk? |
| **Speed** | |
| [first-version](first-version.md) | Did the design scale to 100 validators, and what gave way first? |
| [block-interval](block-interval.md) | How short should blocks be, and how much may the lanes hold? |
| [critical-path](critical-path.md) | What does the engine add to the three trips of a height, and what could go? |
| [kit-speed](kit-speed.md) | Where does the time to execute and seal go, and what shortened it? |
| [early-build](early-build.md) | Can a megablock be built while the one below is voted on, and when should that begin? |
| [own-less](own-less.md) | Which code of our own gains enough over a library to stay? |
| [bad-day](bad-day.md) | What did 100 real machines show that fake time had not? |
| **Testing** | |
| [disks-and-clocks](disks-and-clocks.md) | Does a slow disk or a wrong clock slow the rest, and what does a full or damaged disk do? |
| [trial](trial.md) | How does one program judge a run on one machine or on a hundred? |
| [checker](checker.md) | How is every receipt and read checked while a run goes on? |
| [adversaries](adversaries.md) | How are dishonest validators built, and what did they break? |
| [flaky-tests](flaky-tests.md) | Which tests failed by chance, and which rules had no test? |
| [simulation](simulation.md) | How does one seed repeat a whole network's faults exactly? |

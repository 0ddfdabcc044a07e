# Decisions

<!-- Generated by journal/index. -->

- [abci](abci.md): ABCI applications: one line of blocks behind a tree of versions
- [adversaries](adversaries.md): Adversaries, and what they broke
- [api-bounds](api-bounds.md): What a stranger can hold of a node
- [application-protocol](application-protocol.md): The application protocol
- [backfill](backfill.md): History after a snapshot
- [batch-log](batch-log.md): The batch log
- [bench](bench.md): Proposers that fail lose their turns
- [blame](blame.md): One record of who misbehaves
- [block-interval](block-interval.md): The default block interval, and how much lanes may hold
- [budget](budget.md): One budget for a round
- [bundles](bundles.md): Bundles: a transcript, found by passes and verified in one call
- [catchup-sharing](catchup-sharing.md): Sharing in catch-up
- [checker](checker.md): The checker
- [client-routing](client-routing.md): Where a client sends, and when it sends again
- [client-survey](client-survey.md): How a client learns that a transaction is lost
- [client-trust](client-trust.md): What a client believes
- [consensus-engine](consensus-engine.md): How much of CometBFT to use
- [critical-path](critical-path.md): What the engine adds to a height
- [current](current.md): Current and ready
- [disks-and-clocks](disks-and-clocks.md): Slow, full and damaged disks, and wrong clocks
- [doubt](doubt.md): Doubt: whose complaint counts
- [early-build](early-build.md): Building the next megablock during the vote
- [executor](executor.md): The executor: a tree of steps, and a node that waits for no application
- [extreme-inputs](extreme-inputs.md): Random tests with extreme inputs, in the checks
- [flaky-tests](flaky-tests.md): Tests that fail by chance, and rules that no test holds
- [guides](guides.md): Guides and alerts
- [isolation](isolation.md): Keeping a slow application from the others
- [kit-api](kit-api.md): What an author writes
- [kit-speed](kit-speed.md): The speed of executing and sealing
- [lanes](lanes.md): Lanes: gaps, reports, credit and hand-offs
- [late-work](late-work.md): Reading work that waited
- [lost-rounds](lost-rounds.md): How a third cost honest proposers their rounds
- [mesh](mesh.md): The mesh: connections, and knowing who is up
- [model](model.md): A model of the engine as it is
- [money](money.md): Where the money is, in twelve applications
- [no-gain](no-gain.md): Prototypes for speed that gained nothing
- [own-less](own-less.md): What of our own earns its place?
- [pacing](pacing.md): The block interval, and dead proposers
- [page](page.md): A page that a busy validator can afford
- [polls](polls.md): Polls: taking withheld data out of the round
- [probation](probation.md): A faulty third under load
- [processes](processes.md): One node, thirteen processes
- [proposers](proposers.md): Who proposes, and what an absent proposer costs
- [rations](rations.md): Rations: a flood of singles on one application
- [reads](reads.md): What answers may cost, and who may ask
- [receipt-index](receipt-index.md): Finding a receipt by its ID
- [receipts](receipts.md): Getting receipts out
- [rehearsal](rehearsal.md): Taking the scouting out of the build
- [replay-or-snapshot](replay-or-snapshot.md): Replay or snapshot
- [replay-speed](replay-speed.md): The speed of a replay
- [returning](returning.md): Returning validators, and stalls that are everywhere
- [scheduler](scheduler.md): One scheduler for a height
- [scouting](scouting.md): What a bundle costs its proposer
- [signatures](signatures.md): Verifying signatures
- [signer](signer.md): Never signing twice
- [simulation](simulation.md): The simulation
- [spare-time](spare-time.md): Signatures in spare time
- [store](store.md): The kit's store
- [tail](tail.md): What set the p99 of a bad day
- [termination](termination.md): Why every height ends
- [trial](trial.md): The trial: one judge for one machine and for a hundred
- [turns](turns.md): Whose bundle goes next
- [upgrades](upgrades.md): Heights from before an upgrade

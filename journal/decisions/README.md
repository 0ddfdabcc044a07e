# Decisions

<!-- Generated by journal/index. -->

- [abci](abci.md): ABCI applications: one line of blocks behind a tree of versions
- [adversaries](adversaries.md): Adversaries, and what they broke
- [api-bounds](api-bounds.md): What a stranger can hold of a node
- [application-cpu](application-cpu.md): The applications' CPU
- [application-protocol](application-protocol.md): The application protocol
- [archive-cells](archive-cells.md): An archive keeps changed leaves, and not nodes
- [archive-claims](archive-claims.md): Archives claim what they lack, and no timer calls a backfill done
- [backfill](backfill.md): History after a snapshot
- [batch-log](batch-log.md): The batch log
- [bench](bench.md): Proposers that fail lose their turns
- [blame](blame.md): One record of who misbehaves
- [block-interval](block-interval.md): The default block interval, and how much lanes may hold
- [budget](budget.md): One budget for a round
- [bundles](bundles.md): Bundles: a transcript, found by passes and verified in one call
- [bystanders](bystanders.md): Costly work, and the users of other applications
- [calm-budget](calm-budget.md): Where a calm receipt's 470 ms go
- [catchup-sharing](catchup-sharing.md): Sharing in catch-up
- [changes-under-load](changes-under-load.md): Amendments under load
- [charges](charges.md): Charges on every new network
- [charter](charter.md): The charter, the council and the table of rows
- [cheap-returns](cheap-returns.md): A return must cost less than the absence
- [checker](checker.md): The checker
- [client-records](client-records.md): The client's last percent
- [client-routing](client-routing.md): Where a client sends, and when it sends again
- [client-survey](client-survey.md): How a client learns that a transaction is lost
- [client-trust](client-trust.md): What a client believes
- [consensus-engine](consensus-engine.md): How much of CometBFT to use
- [consensus-size](consensus-size.md): Why `internal/consensus` has not shrunk
- [conveyor](conveyor.md): More bundles through one pool
- [cost-of-a-height](cost-of-a-height.md): What a height costs, when there are twenty a second
- [critical-path](critical-path.md): What the engine adds to a height
- [current](current.md): Current and ready
- [disks-and-clocks](disks-and-clocks.md): Slow, full and damaged disks, and wrong clocks
- [door](door.md): The door: one pace for each lane, and turns in front of it
- [doubt](doubt.md): Doubt: whose complaint counts
- [early-build](early-build.md): Building the next megablock during the vote
- [evm](evm.md): Solidity: several EVMs, and bundles across them
- [executor](executor.md): The executor: a tree of steps, and a node that waits for no application
- [extreme-inputs](extreme-inputs.md): Random tests with extreme inputs, in the checks
- [fences-in-the-chain](fences-in-the-chain.md): The chain remembers that a key has moved
- [fixed-cost](fixed-cost.md): What a validator costs before its first transaction
- [flaky-tests](flaky-tests.md): Tests that fail by chance, and rules that no test holds
- [flat-calls](flat-calls.md): One flat form for a segment and its results
- [followers-of-chosen-applications](followers-of-chosen-applications.md): Followers of chosen applications
- [format-3](format-3.md): Charter format 3
- [format-4](format-4.md): Charter format 4: additions, and a head with named parts
- [format-5](format-5.md): Format 5, and the first upgrade beside the release before
- [gate](gate.md): A gate that runs each test once
- [generator](generator.md): A generator that is not the limit
- [grants](grants.md): Grants: a signer's guard for votes that are made ahead
- [guides](guides.md): Guides and alerts
- [hand-offs](hand-offs.md): Hand-offs at the peak
- [heights-in-flight](heights-in-flight.md): Three heights in flight
- [hiccups](hiccups.md): The bundles' gate: a hiccup is no surge
- [histories](histories.md): An account's history
- [holdings](holdings.md): Holdings, in place of polls
- [idempotency-keys](idempotency-keys.md): Idempotency keys
- [isolation](isolation.md): Keeping a slow application from the others
- [issuers](issuers.md): An issuer controls its money
- [joined-legs](joined-legs.md): Joined legs
- [keeping-up](keeping-up.md): A validator that trails
- [kinds-of-keys](kinds-of-keys.md): Keys of other kinds
- [kit-api](kit-api.md): What an author writes
- [kit-rules](kit-rules.md): How the kit changes its own results
- [kit-speed](kit-speed.md): The speed of executing and sealing
- [kit-types](kit-types.md): Lists, scans, due work and later assets
- [lanes](lanes.md): Lanes: gaps, reports, credit and hand-offs
- [late-work](late-work.md): Reading work that waited
- [leap](leap.md): A return is a leap
- [light-client](light-client.md): A client without CometBFT, and one set of forgeries for two clients
- [log-of-leaves](log-of-leaves.md): Old proofs from a log of changed leaves
- [lost-rounds](lost-rounds.md): How a third cost honest proposers their rounds
- [manual](manual.md): The manual: mechanisms and limits, and not every rule of the code
- [measured-speed](measured-speed.md): Measuring the speed and the capacity, so that nobody sets them
- [mesh](mesh.md): The mesh: connections, and knowing who is up
- [model](model.md): A model of the engine as it is
- [money](money.md): Where the money is, in twelve applications
- [near-a-full-disk](near-a-full-disk.md): Near a full disk
- [needed-and-behind](needed-and-behind.md): When the quorum needs a validator that is behind
- [no-gain](no-gain.md): Prototypes for speed that gained nothing
- [node-cpu](node-cpu.md): What a transaction costs the node
- [one-signature](one-signature.md): One signature for many transactions
- [owed-signatures](owed-signatures.md): Signatures that a starved voter owes
- [own-core](own-core.md): A consensus core of our own
- [own-less](own-less.md): What of our own earns its place?
- [pace](pace.md): The pace of heights
- [pacing](pacing.md): The block interval, and dead proposers
- [packets](packets.md): Batches leave with the votes
- [page](page.md): A page that a busy validator can afford
- [pages](pages.md): State on disk, in pages
- [patches-and-redo-log](patches-and-redo-log.md): Patches, a redo log, and ways through pages
- [polls](polls.md): Polls: taking withheld data out of the round
- [postings](postings.md): Postings: transfers on all cores
- [prices](prices.md): A new network's prices: sell only the reserve
- [probation](probation.md): A faulty third under load
- [processes](processes.md): One node, thirteen processes
- [proposers](proposers.md): Who proposes, and what an absent proposer costs
- [pull-scheduler](pull-scheduler.md): One pure scheduler chooses whom to ask for history
- [quick-returns](quick-returns.md): A third's return, read from 100 machines
- [ranges](ranges.md): Ranges of a state
- [rate-under-refusals](rate-under-refusals.md): Settling all that a network can while it refuses
- [rations](rations.md): Rations: a flood of singles on one application
- [reads](reads.md): What answers may cost, and who may ask
- [receipt-index](receipt-index.md): Finding a receipt by its ID
- [receipts](receipts.md): Getting receipts out
- [recovery-beside-first-prevotes](recovery-beside-first-prevotes.md): Recovery beside prevotes that run ahead
- [rehearsal](rehearsal.md): Taking the scouting out of the build
- [relays](relays.md): Followers that feed each other
- [reloading](reloading.md): Changing who may connect without a restart
- [replay-or-snapshot](replay-or-snapshot.md): Replay or snapshot
- [replay-speed](replay-speed.md): The speed of a replay
- [replica-state-machine](replica-state-machine.md): The replica's driver is a state machine
- [returning](returning.md): Returning validators, and stalls that are everywhere
- [rolled-back-disk](rolled-back-disk.md): A rolled-back disk: a memo, five sixths, and a recovery that needs no operator
- [rolling-upgrades](rolling-upgrades.md): Upgrades without a halt
- [roofline](roofline.md): The roofline, and what has moved it
- [rosters](rosters.md): Changing validators, rules and prices while the network runs
- [rows-in-a-tree](rows-in-a-tree.md): Rows for any number of accounts
- [safe-defaults](safe-defaults.md): Safe defaults: real money, retention, addresses and what people type
- [scheduler](scheduler.md): One scheduler for a height
- [schemas](schemas.md): Schemas
- [scopes](scopes.md): A member reads only its own business
- [scouting](scouting.md): What a bundle costs its proposer
- [serial-numbers](serial-numbers.md): Serial numbers for deals, lots and invoices
- [serial-path](serial-path.md): What bounds a build
- [set-block-interval](set-block-interval.md): The council sets the block interval
- [shares](shares.md): Shares: an assured rate for each application, and a short queue beyond it
- [signatures](signatures.md): Verifying signatures
- [signer](signer.md): Never signing twice
- [signers](signers.md): Parties, replaced keys, references and offline signing
- [simulation](simulation.md): The simulation
- [slow-machines](slow-machines.md): Slow machines as proposers and as needed voters
- [spare-time](spare-time.md): Signatures in spare time
- [sql-index](sql-index.md): The SQL index: whole heights, in the database's own transactions
- [stalls-and-slow-links](stalls-and-slow-links.md): Stalls everywhere, and proposers on slow links
- [standard-doors](standard-doors.md): Standard doors and packages
- [starved](starved.md): A starved quorum on one machine
- [stints](stints.md): A key on a second machine: stints, and a fence
- [store](store.md): The kit's store
- [tail](tail.md): What set the p99 of a bad day
- [tentative-heights](tentative-heights.md): The executor works on several undecided heights
- [termination](termination.md): Why every height ends
- [terms](terms.md): Terms, vouching, and what a failed round costs
- [test-tiers](test-tiers.md): Tests in tiers
- [transaction-cost](transaction-cost.md): What a transaction costs, after the vector verifier
- [transaction-forms](transaction-forms.md): Sections, seals and paths in a transaction
- [tree-of-heights](tree-of-heights.md): A tree of heights under the node's root
- [trial](trial.md): The trial: one judge for one machine and for a hundred
- [turns](turns.md): Whose bundle goes next
- [upgrades](upgrades.md): Heights from before an upgrade
- [vector-verifier](vector-verifier.md): Checking signatures in eight lanes
- [wants-and-inventories](wants-and-inventories.md): One list of wants, and inventories that say whom to ask
- [watch](watch.md): Watching many accounts
- [whom-to-believe](whom-to-believe.md): Whom to believe is decided once

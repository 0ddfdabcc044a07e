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
| [extreme-inputs](extreme-inputs.md) | How are real nodes and clients searched for inputs that end them? |
| [simulation](simulation.md) | How does one seed repeat a whole network's faults exactly? |

## Bugs

Each entry says how a bug showed, what caused it, how it was fixed and at what cost, and which test shows it. The [README](../README.md#known-issues) lists those that are still open.
The line **Found by** says who found it, by role and method, or that the record does not say. *The review of b06c467* is the search of that commit for bugs, which preceded the fixes.

| Entry | Bug |
|---|---|
| **In consensus and the signer** | |
| [damaged-proof-accuses-another](bug-damaged-proof-accuses-another.md) | A damaged proof of equivocation accused another validator |
| [damaged-record-passes-for-torn](bug-damaged-record-passes-for-torn.md) | A damaged record passed for a torn one, and an honest key signed twice |
| [false-builder](bug-false-builder.md) | A proposer could name another validator as the builder of its megablock |
| [halts-that-stay](bug-halts-that-stay.md) | Three halts of consensus that stay open |
| [lock-without-its-polka](bug-lock-without-its-polka.md) | A damaged justification left a lock that nothing could release |
| [many-validators](bug-many-validators.md) | With 313 validators or more, every proposer panicked |
| [minority-does-not-stop-a-height](bug-minority-does-not-stop-a-height.md) | A height commits although an honest minority has another result |
| [ran-alone](bug-ran-alone.md) | A validator that had once run alone could not join its network by the advice that it gave |
| [record-written-back](bug-record-written-back.md) | A backup that was written back in place passed for the signer's record |
| [recovery-beside-a-bare-certificate](bug-recovery-beside-a-bare-certificate.md) | A recovery halts at a height of which a follower has only the certificate |
| [recovery-in-forgotten-rounds](bug-recovery-in-forgotten-rounds.md) | After a recovery, a local key signs again in rounds that every validator has forgotten |
| [recovery-past-a-follower](bug-recovery-past-a-follower.md) | A recovery of the signers went on from an older block, although a follower had the newest |
| [remote-signer-ahead-of-a-recovery](bug-remote-signer-ahead-of-a-recovery.md) | A remote signer that was a height ahead halted a recovery without a word |
| [remote-signer-kept-out](bug-remote-signer-kept-out.md) | Idle connections kept a remote signer out |
| [remote-signer-restarted](bug-remote-signer-restarted.md) | A remote signer that was restarted promptly was turned away as another signer |
| [honest-opening-called-a-lie](bug-honest-opening-called-a-lie.md) | A late recovery called an honest validator a liar, and advised going on without it |
| [remote-signer-rounds-ahead](bug-remote-signer-rounds-ahead.md) | A recovery opened in a round that its remote signer had passed, and asked for it for ever |
| [rolled-back-disk](bug-rolled-back-disk.md) | A validator whose disk was rolled back signed twice before its witness had answered |
| [slow-return-in-late-rounds](bug-slow-return-in-late-rounds.md) | A validator that restarted at the first height, with an application away, held up a chain that needed it |
| [waits-that-never-grew](bug-waits-that-never-grew.md) | Round trips of 3 s halted consensus, because some waits never grew |
| [wiped-without-vouchers](bug-wiped-without-vouchers.md) | One validator that never vouched kept a wiped one out for good |
| [witness-missed-during-a-start](bug-witness-missed-during-a-start.md) | A validator waited 15 s for witnesses that had been up while it opened its data |
| **In ABCI applications and halts** | |
| [abci-abandoned-queries](bug-abci-abandoned-queries.md) | Abandoned queries filled an ABCI application's memory |
| [abci-archive-forgot](bug-abci-archive-forgot.md) | An archive forgot an ABCI application's past after 4,096 blocks |
| [abci-archive-lost-its-past](bug-abci-archive-lost-its-past.md) | An archive deleted an ABCI application's past when it took a snapshot |
| [replay-ignored-the-archive-mark](bug-replay-ignored-the-archive-mark.md) | A replay deleted an archive's ABCI past if the configuration said `archive = false` |
| [abci-busy-unreadable](bug-abci-busy-unreadable.md) | A busy ABCI application could not be read on slow links |
| [abci-crash-loop-never-saved](bug-abci-crash-loop-never-saved.md) | An ABCI application that saves late stayed down after an upgrade by hand |
| [abci-dispute-outlasts-repair](bug-abci-dispute-outlasts-repair.md) | Mending an ABCI application did not end a dispute |
| [abci-false-dispute-at-an-upgrade](bug-abci-false-dispute-at-an-upgrade.md) | An ordinary upgrade with committed_reads raises a false dispute |
| [abci-half-a-block](bug-abci-half-a-block.md) | After a kill, half of an ABCI application's block was read as the block before |
| [abci-import-of-another-height](bug-abci-import-of-another-height.md) | An interrupted ABCI import was taken for that of a later height |
| [abci-kept-journal-lost](bug-abci-kept-journal-lost.md) | The journal that an archive kept aside lacked the past, or was overwritten |
| [abci-kvstore-crash](bug-abci-kvstore-crash.md) | Twelve bytes ended the documented kvstore on every validator |
| [abci-large-segment](bug-abci-large-segment.md) | A burst of 4 MiB ended an ABCI application on gRPC for good |
| [abci-late-saver](bug-abci-late-saver.md) | An ABCI application that saved late lost settled transactions |
| [abci-mount-below-the-state](bug-abci-mount-below-the-state.md) | A kill could cost an ABCI application the part of its state that was on a mount of its own |
| [abci-never-saves](bug-abci-never-saves.md) | An ABCI application that never saved filled the disk, or stayed down after a kill |
| [abci-no-snapshot-yet](bug-abci-no-snapshot-yet.md) | An ABCI application could not be restored before its first snapshot |
| [abci-pruned-while-a-block-ran](bug-abci-pruned-while-a-block-ran.md) | A kept height of an ABCI application was called pruned while a block ran |
| [abci-replay-of-settled-work](bug-abci-replay-of-settled-work.md) | A replay after the end of a dispute gave an ABCI application a block that nobody had ordered |
| [abci-restarts-hurt-sound-applications](bug-abci-restarts-hurt-sound-applications.md) | The adapter's restarts hurt ABCI applications that did nothing wrong |
| [abci-saves-were-guessed](bug-abci-saves-were-guessed.md) | The ABCI journal forgot blocks that the application had never saved |
| [abci-screening-ignores-order](bug-abci-screening-ignores-order.md) | A stranger can have an ABCI application's valid transactions screened out |
| [abci-state-deleted](bug-abci-state-deleted.md) | The ABCI adapter deleted a state that it did not expect |
| [abci-state-from-an-image](bug-abci-state-from-an-image.md) | An ABCI application whose files came from a container's image stopped for good at its next restart |
| [abci-state-without-a-bound](bug-abci-state-without-a-bound.md) | An ABCI application's state has no bound |
| [abci-wrong-past](bug-abci-wrong-past.md) | The past of a Cosmos SDK chain was answered wrongly |
| [snapshot-past-halt-height](bug-snapshot-past-halt-height.md) | A snapshot took a node past its halt height, where the earlier program gave wrong answers |
| [backlog-across-an-upgrade](bug-backlog-across-an-upgrade.md) | After an upgrade under load, a slow copy of an ABCI application dissented for good |
| [halt-waits-for-an-import](bug-halt-waits-for-an-import.md) | At a chain's second upgrade, a node that had lost an application's data never halted |
| [import-by-earlier-rules](bug-import-by-earlier-rules.md) | An ABCI application failed for ever to import a state beyond the halt height |
| [halt-before-save](bug-halt-before-save.md) | A node halted before its applications had saved the halt height |
| [halt-before-sync](bug-halt-before-sync.md) | A power loss after a halt cost an ABCI application blocks that its new rules could not run again |
| [halt-hid-a-failed-sync](bug-halt-hid-a-failed-sync.md) | A node exited with 0 at its halt height although an ABCI application was not synced |
| [halt-hid-a-failed-save](bug-halt-hid-a-failed-save.md) | A node exited with 0 at its halt height although an ABCI application had failed to save |
| [halt-starved-the-backfill](bug-halt-starved-the-backfill.md) | After an upgrade, a lost application that could not import never came back |
| **In disks and clocks** | |
| [clock-jump-prunes-receipts](bug-clock-jump-prunes-receipts.md) | A jump of some clocks deleted young receipts on every validator |
| [cut-configuration-pruned-history](bug-cut-configuration-pruned-history.md) | A configuration that was cut between two lines lowered the retention |
| [cut-configuration-served-anyone](bug-cut-configuration-served-anyone.md) | A configuration that was cut between two lines opened a node to anyone |
| [dissent-not-saved](bug-dissent-not-saved.md) | A dissent that could not be saved was forgotten at a restart |
| [genesis-never-synced](bug-genesis-never-synced.md) | A power loss soon after init emptied the genesis |
| [history-unsynced-without-commits](bug-history-unsynced-without-commits.md) | While no application committed, a power loss took heights |
| [lookup-overtaken-by-a-sweep](bug-lookup-overtaken-by-a-sweep.md) | A lookup that a sweep overtook could call a settled transaction pending |
| [hole-in-history](bug-hole-in-history.md) | A hole in history passed for proof that a payment had lapsed |
| [moved-data-not-synced](bug-moved-data-not-synced.md) | A power loss soon after a move of the data destroyed the history |
| [failed-sync-passed-for-done](bug-failed-sync-passed-for-done.md) | A sync that had failed could pass for done |
| [restart-trusts-the-page-cache](bug-restart-trusts-the-page-cache.md) | After a failed sync, a restart trusted the page cache |
| [start-deletes-sound-tables](bug-start-deletes-sound-tables.md) | A start deleted sound tables after damage to one small file |
| [trial-disk-came-back-dead](bug-trial-disk-came-back-dead.md) | After a staged power loss, trial could mount the dead file system again |
| **In history and catching up** | |
| [application-never-restored](bug-application-never-restored.md) | An application never came back, although a peer had what it needed |
| [backfill-during-pruning](bug-backfill-during-pruning.md) | A backfill could count on batches that a pruning was about to delete |
| [backfill-ended-at-missing-results](bug-backfill-ended-at-missing-results.md) | One sub-block's missing results ended every backfill |
| [backfill-filled-the-disk](bug-backfill-filled-the-disk.md) | A backfill for an application that was down filled the disk, and stopped the node |
| [catch-up-by-snapshot-never-ends](bug-catch-up-by-snapshot-never-ends.md) | A distant node beside silent validators gave up each replay for another snapshot |
| [catch-up-last-heights](bug-catch-up-last-heights.md) | Peers that answer just in time kept a returning node a few heights behind |
| [catch-up-patience](bug-catch-up-patience.md) | Late but true answers kept a returning node behind for good |
| [catch-up-slow-connections](bug-catch-up-slow-connections.md) | Honest peers on slow connections were all passed over |
| [copies-of-live-batches](bug-copies-of-live-batches.md) | A validator on a thin link fetched again what it was being sent, and never caught up |
| [history-grows-in-an-outage](bug-history-grows-in-an-outage.md) | History grew without bound while an application was down |
| [failed-import-repeated-for-ever](bug-failed-import-repeated-for-ever.md) | An import that the application failed was repeated at the same height for ever |
| [import-waits-for-a-passed-height](bug-import-waits-for-a-passed-height.md) | An import waits two minutes for a height that the only running copy has passed |
| [liar-spoiled-every-landmark](bug-liar-spoiled-every-landmark.md) | A liar could spoil every landmark, and keep an application from being restored |
| [liar-chose-the-refusal](bug-liar-chose-the-refusal.md) | One liar could choose why a read was refused |
| [no-snapshots-cost-a-validator](bug-no-snapshots-cost-a-validator.md) | One application without snapshots kept a validator that had been away from ever voting again |
| [one-peer-on-a-slow-link](bug-one-peer-on-a-slow-link.md) | A node with one honest peer on a slow link stayed behind for good |
| [remedy-for-lost-data](bug-remedy-for-lost-data.md) | After a third had lost its data, the handbook's remedy could fail, and no node named the height |
| [replies-on-a-thin-link](bug-replies-on-a-thin-link.md) | Over a thin link, large chunks and pages were given up just before they arrived |
| [snapshot-skipped-results](bug-snapshot-skipped-results.md) | An application's snapshot skipped results that only its replay could make |
| [two-peers-hid-a-pruning](bug-two-peers-hid-a-pruning.md) | Two faulty peers kept a node from ever believing that a height was pruned |
| **In lanes and the mesh** | |
| [bad-hand-offs-cost-nothing](bug-bad-hand-offs-cost-nothing.md) | Hand-offs with wrong signatures cost their sender nothing |
| [expired-hand-offs-filled-a-lane](bug-expired-hand-offs-filled-a-lane.md) | Expired hand-offs used up an honest lane's room at its peers |
| [far-links-never-open](bug-far-links-never-open.md) | No link was made over delays of more than 1.25 s |
| [far-links-reset-each-other](bug-far-links-reset-each-other.md) | The two ends of a far link reset each other for ever |
| [hand-off-keeps-its-message](bug-hand-off-keeps-its-message.md) | An admitted transaction kept its whole message in memory |
| [lane-outruns-its-links](bug-lane-outruns-its-links.md) | A lane admitted more than its links carry |
| [lane-sent-again-without-limit](bug-lane-sent-again-without-limit.md) | A peer could have a whole lane sent again ten times a second |
| [large-batches-fill-cuts](bug-large-batches-fill-cuts.md) | A few lanes with the largest batches kept the others out of every cut |
| [large-batches-starve-verification](bug-large-batches-starve-verification.md) | The largest batches of a third kept honest lanes from being verified |
| [weight-of-many-legs](bug-weight-of-many-legs.md) | Limits by weight counted a quarter of what small bundles take in memory |
| **In execution** | |
| [archive-stayed-out-without-snapshots](bug-archive-stayed-out-without-snapshots.md) | Beside one application without snapshots, an archive that was long away never came back |
| [archive-waited-for-a-dead-application](bug-archive-waited-for-a-dead-application.md) | An archive that was long away stayed out while one of its applications was down |
| [built-in-results-changed-silently](bug-built-in-results-changed-silently.md) | The built-in applications changed their results, and a node that replayed dissented |
| [dead-application-before-the-first-height](bug-dead-application-before-the-first-height.md) | An application that was down before the first height stopped all the others |
| [dissenter-wrongly-made-to-vote](bug-dissenter-wrongly-made-to-vote.md) | The simulation demanded a vote of a dissenter that could not be shown right |
| [false-split](bug-false-split.md) | One faulty proposer could stage a split, to raise an alarm, keep bundles out or fill a disk |
| [floods-from-fresh-keys](bug-floods-from-fresh-keys.md) | Floods of bundles from fresh keys made honest ones expire, or be refused |
| [full-state-kept-expired-records](bug-full-state-kept-expired-records.md) | A full state stayed full after its records had expired |
| [hung-application-kept-batches](bug-hung-application-kept-batches.md) | A hung application kept everybody's batches in memory |
| [quarantine-halted-the-chain](bug-quarantine-halted-the-chain.md) | Quarantine did not let the other applications go on |
| [query-by-later-rules](bug-query-by-later-rules.md) | After an upgrade, a named query at an earlier height was answered by the new rules |
| [reasons-depended-on-unicode](bug-reasons-depended-on-unicode.md) | A result depended on the release of Go that built the application |
| [rules-from-beside-a-command](bug-rules-from-beside-a-command.md) | A built-in application with a `command` did not get `rules_from` |
| [slow-commit-froze-an-application](bug-slow-commit-froze-an-application.md) | An application whose Commit outlasts a height never ran another transaction |
| [split-without-an-alarm](bug-split-without-an-alarm.md) | A disagreement beside an absent validator raised no alarm |
| [state-without-a-bound](bug-state-without-a-bound.md) | Keys that own nothing could fill every validator's memory for good |
| [unknown-method-was-costly](bug-unknown-method-was-costly.md) | A call of an unknown method cost far more than its size |
| **In the client and the commands** | |
| [a-liar-made-status-succeed](bug-a-liar-made-status-succeed.md) | One liar could make megablock status succeed during an outage |
| [a-node-drew-on-the-terminal](bug-a-node-drew-on-the-terminal.md) | A node could draw on the user's terminal |
| [a-node-hung-the-client](bug-a-node-hung-the-client.md) | One node could hang the client and the commands for good |
| [account-funded-twice](bug-account-funded-twice.md) | An account that was funded twice made a supply that nobody held |
| [broken-log-ended-a-node](bug-broken-log-ended-a-node.md) | A node ended when the reader of its log did |
| [stalled-log-froze-a-node](bug-stalled-log-froze-a-node.md) | A node froze when the reader of its log stalled |
| [commands-replaced-keys](bug-commands-replaced-keys.md) | init, genesis and testnet could replace a key or a genesis |
| [dev-deleted-keys](bug-dev-deleted-keys.md) | dev deleted keys that it had not made |
| [failed-init-could-not-be-repeated](bug-failed-init-could-not-be-repeated.md) | An init that had failed could not be repeated |
| [hang-up-stopped-a-node](bug-hang-up-stopped-a-node.md) | SIGHUP stopped a node for good, even under nohup |
| [new-client-missed-a-lapse](bug-new-client-missed-a-lapse.md) | A new client never learnt that saved bytes had lapsed |
| [null-detail-ended-the-client](bug-null-detail-ended-the-client.md) | One reply of a node ended the client's process |
| [query-printed-another-value](bug-query-printed-another-value.md) | megablock query printed another value than an ABCI application had stored |
| [seen-height-not-synced](bug-seen-height-not-synced.md) | A power loss could lower the height that the command had seen |
| [signing-by-an-old-height](bug-signing-by-an-old-height.md) | A client could sign for heights that were pruned, and never learn the fate |
| [status-waited-for-a-refusal](bug-status-waited-for-a-refusal.md) | status --wait waited for ever on a healthy node with TLS or members |
| [tx-doubted-a-refusal](bug-tx-doubted-a-refusal.md) | megablock tx said that a bundle might yet settle which never could |
| [tx-misreported](bug-tx-misreported.md) | megablock tx misreported what a transaction did |
| **In the API** | |
| [abci-asked-in-the-kits-encoding](bug-abci-asked-in-the-kits-encoding.md) | The web page and `key_text` called an ABCI application's key absent, and the page misreported a rejection |
| [page-calls-settled-pending](bug-page-calls-settled-pending.md) | The web page called a settled transaction pending |
| [admitted-bundle-refused-as-backlog](bug-admitted-bundle-refused-as-backlog.md) | A bundle that had been admitted could be refused as backlog, and then apply |
| [follower-forgot-what-it-admitted](bug-follower-forgot-what-it-admitted.md) | A follower refused as backlog a bundle that it had itself admitted |
| [alarm-waits-for-every-segment](bug-alarm-waits-for-every-segment.md) | A dissenter's alarm, and its return to voting, waited a second for every segment of the height |
| [cancelled-queries-pile-up](bug-cancelled-queries-pile-up.md) | A cancelled query freed its turn while the application went on with it |
| [compaction-prunes-receipts](bug-compaction-prunes-receipts.md) | A compaction made history prune receipts that were within its retention |
| [connections-take-every-descriptor](bug-connections-take-every-descriptor.md) | Idle connections could take a node's last file descriptor |
| [quarantined-bundle-left-no-evidence](bug-quarantined-bundle-left-no-evidence.md) | Under quarantine, a dispute over a bundle left no evidence and no line in the log |
| [dispute-filled-the-disk](bug-dispute-filled-the-disk.md) | During a dispute, one faulty proposer could fill every validator's disk |
| [dissent-was-lowered](bug-dissent-was-lowered.md) | A dissent could end below the height that had begun it |
| [dry-run-leaves-a-version](bug-dry-run-leaves-a-version.md) | A dry run whose reply was late or too large left a version in the application |
| [earlier-build-advised-emptying](bug-earlier-build-advised-emptying.md) | An earlier build called this one's history damaged, and advised emptying it |
| [failed-read-called-pruned](bug-failed-read-called-pruned.md) | A failed read below a gap was answered as a pruning |
| [failed-read-told-as-pruned](bug-failed-read-told-as-pruned.md) | A failed read was told to peers as a pruning, and an archive skipped those heights for good |
| [failed-reads-held-a-follower](bug-failed-reads-held-a-follower.md) | A follower whose only source had a bad sector stayed behind without a bound |
| [damage-stopped-an-archive-without-snapshots](bug-damage-stopped-an-archive-without-snapshots.md) | Beside an application without snapshots, one damaged height below its gap stopped an archive at every start |
| [passing-read-error-taken-for-damage](bug-passing-read-error-taken-for-damage.md) | An archive took a passing read error of its own for lost data, and skipped the states below its gap |
| [backfill-ended-over-a-failed-read](bug-backfill-ended-over-a-failed-read.md) | A backfill was called done while a connected validator only failed to read the older history |
| [hung-peer-hid-the-keeper](bug-hung-peer-hid-the-keeper.md) | Beside a validator that hung, an archive stopped asking the one that had its heights |
| [failed-rounds-filled-the-disk](bug-failed-rounds-filled-the-disk.md) | While rounds kept failing, one faulty proposer could fill every validator's disk |
| [lost-state-erased-the-archive](bug-lost-state-erased-the-archive.md) | An archive's application that lost `state/` erased its archived heights |
| [failed-start-kept-its-tables](bug-failed-start-kept-its-tables.md) | Each failed start of an archive's application took all free room and kept it |
| [failed-change-of-logs-panicked](bug-failed-change-of-logs-panicked.md) | An archive's application panicked if its disk failed as it changed logs |
| [damaged-archive-piles-up-tables](bug-damaged-archive-piles-up-tables.md) | An archive's application that has a damaged table piles up files |
| [archive-retried-a-failed-read](bug-archive-retried-a-failed-read.md) | An archive's application hung while it could not read a table |
| [failed-start-panicked](bug-failed-start-panicked.md) | A disk that failed during a start could cause a panic in place of a reason |
| [header-table-crash](bug-header-table-crash.md) | One connection could crash any node by resizing its header table |
| [held-megablocks-weigh-too-little](bug-held-megablocks-weigh-too-little.md) | Megablocks that were held for a lagging application counted for a small part of what they kept |
| [late-work-cannot-be-dated](bug-late-work-cannot-be-dated.md) | A kept megablock could not be read once the height that ordered its work was pruned |
| [megablock-too-large-to-read](bug-megablock-too-large-to-read.md) | A valid megablock could be too large for any client, and cost its node gigabytes |
| [new-addresses-get-past-the-budget](bug-new-addresses-get-past-the-budget.md) | Ever new addresses got past the budget for reads |
| [newest-megablock-called-pruned](bug-newest-megablock-called-pruned.md) | Just after a snapshot, the newest megablock was called pruned |
| [old-submissions-escape-their-bounds](bug-old-submissions-escape-their-bounds.md) | Old submissions took memory without bound, and were looked up outside the budget |
| [pooled-channel-of-a-bubble](bug-pooled-channel-of-a-bubble.md) | A test in fake time could crash a later test of its package |
| [pruned-named-a-skipped-height](bug-pruned-named-a-skipped-height.md) | A pruned query named a height that did not answer either |
| [replay-holds-many-cuts](bug-replay-holds-many-cuts.md) | A node that caught up could hold a full cut for every height that was on its way |
| [sent-replies-pile-up](bug-sent-replies-pile-up.md) | A flood of large replies took a node's memory without bound |
| [slow-peer-taken-to-have-pruned](bug-slow-peer-taken-to-have-pruned.md) | A peer that was still sending a height counted as having pruned it, and an archive skipped those states for good |
| [archive-skipped-at-a-failure](bug-archive-skipped-at-a-failure.md) | An archive that had waited ten minutes for a pruned height skipped it at the next failure |
| [backfill-and-mend-gave-up-on-a-keeper](bug-backfill-and-mend-gave-up-on-a-keeper.md) | A backfill and a mend gave up on the only keeper of a height |
| [backfill-ended-at-a-keepers-gap](bug-backfill-ended-at-a-keepers-gap.md) | An archive never fetched what a peer kept below heights that nobody had |
| [stranded-node-starved-its-backfill](bug-stranded-node-starved-its-backfill.md) | The backfill of a node that was stranded below its halt height yielded for ever |
| [slow-seed-taken-to-spin](bug-slow-seed-taken-to-spin.md) | A slow seed of the simulation was taken to spin when it shared the machine with the tests |
| [small-retention-prunes-too-much](bug-small-retention-prunes-too-much.md) | A small retention in bytes lost most of its receipts to one file of the batch log |
| [snapshot-after-snapshot](bug-snapshot-after-snapshot.md) | On a slow link a node took one snapshot after another, and never arrived |
| [snapshot-outlasts-the-retention](bug-snapshot-outlasts-the-retention.md) | A node whose snapshot takes longer than its peers keep a height never catches up |
| [stale-node-passes-for-current](bug-stale-node-passes-for-current.md) | A node passed off an ever older height as the newest |
| [stall-seen-late-from-afar](bug-stall-seen-late-from-afar.md) | Behind a slow link, a stalled chain looked healthy for longer than promised |
| [stop-waited-for-a-sweep](bug-stop-waited-for-a-sweep.md) | A node that restarted during an application's outage might not stop cleanly |
| [stopping-node-is-not-live](bug-stopping-node-is-not-live.md) | A node that was stopping answered its liveness probe with 503 |
| [strangers-crowd-out-members](bug-strangers-crowd-out-members.md) | Strangers with many addresses could close a member's connections |
| [vote-before-the-replay-is-synced](bug-vote-before-the-replay-is-synced.md) | A returning validator voted before it had synced what it replayed |

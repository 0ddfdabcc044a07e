# Bugs: abci

<!-- Generated by journal/index. -->

- [a-copy-outlived-its-timeout-and-rejection](a-copy-outlived-its-timeout-and-rejection.md): A stranger applied a Cosmos transaction after its timeout and its rejection
- [abci-abandoned-queries](abci-abandoned-queries.md): Abandoned queries filled an ABCI application's memory
- [abci-archive-forgot](abci-archive-forgot.md): An archive forgot an ABCI application's past after 4,096 blocks
- [abci-archive-lost-its-past](abci-archive-lost-its-past.md): An archive deleted an ABCI application's past when it took a snapshot
- [abci-asked-in-the-kits-encoding](abci-asked-in-the-kits-encoding.md): The web page took an ABCI application for one on the kit
- [abci-busy-unreadable](abci-busy-unreadable.md): A busy ABCI application could not be read on slow links
- [abci-crash-loop-never-saved](abci-crash-loop-never-saved.md): An ABCI application that saves late stayed down after an upgrade by hand
- [abci-dispute-outlasts-repair](abci-dispute-outlasts-repair.md): Mending an ABCI application did not end a dispute
- [abci-false-dispute-at-an-upgrade](abci-false-dispute-at-an-upgrade.md): An ordinary upgrade with `committed_reads` raises a false dispute
- [abci-half-a-block](abci-half-a-block.md): After a kill, half of an ABCI application's block was read as the block before
- [abci-import-of-another-height](abci-import-of-another-height.md): An interrupted ABCI import was taken for that of a later height
- [abci-kept-journal-lost](abci-kept-journal-lost.md): The journal that an archive kept aside lacked the past, or was overwritten
- [abci-kvstore-crash](abci-kvstore-crash.md): Twelve bytes ended the documented kvstore on every validator
- [abci-large-segment](abci-large-segment.md): A burst of 4 MiB ended an ABCI application on gRPC for good
- [abci-late-saver](abci-late-saver.md): An ABCI application that saved late lost settled transactions
- [abci-mount-below-the-state](abci-mount-below-the-state.md): A kill could cost an ABCI application the part of its state that was on a mount of its own
- [abci-never-saves](abci-never-saves.md): An ABCI application that never saved filled the disk, or stayed down after a kill
- [abci-no-snapshot-yet](abci-no-snapshot-yet.md): An ABCI application could not be restored before its first snapshot
- [abci-pruned-while-a-block-ran](abci-pruned-while-a-block-ran.md): A kept height of an ABCI application was called pruned while a block ran
- [abci-replay-of-settled-work](abci-replay-of-settled-work.md): A replay after the end of a dispute gave an ABCI application a block that nobody had ordered
- [abci-restarts-hurt-sound-applications](abci-restarts-hurt-sound-applications.md): The adapter's restarts hurt ABCI applications that did nothing wrong
- [abci-saves-were-guessed](abci-saves-were-guessed.md): The ABCI journal forgot blocks that the application had never saved
- [abci-screening-ignores-order](abci-screening-ignores-order.md): A stranger can have an ABCI application's valid transactions screened out
- [abci-state-deleted](abci-state-deleted.md): The ABCI adapter deleted a state that it did not expect
- [abci-state-from-an-image](abci-state-from-an-image.md): An ABCI application whose files came from a container's image stopped for good at its next restart
- [abci-state-without-a-bound](abci-state-without-a-bound.md): An ABCI application's state has no bound
- [abci-wrong-past](abci-wrong-past.md): The past of a Cosmos SDK chain was answered wrongly
- [an-earlier-adapter-ignored-format-5](an-earlier-adapter-ignored-format-5.md): An adapter of 4d36357a ignored format 5, and one transaction stopped the chain
- [backlog-across-an-upgrade](backlog-across-an-upgrade.md): After an upgrade under load, a slow copy of an ABCI application dissented for good
- [config-slip-was-taken](config-slip-was-taken.md): A slip in an application's config was taken, and could never be corrected
- [events-made-a-reply-too-large](events-made-a-reply-too-large.md): A block's events could keep an ABCI application down
- [follower-took-a-snapshot-on-one-word](follower-took-a-snapshot-on-one-word.md): A follower took an ABCI snapshot on one validator's word
- [gateway-called-other-bytes-failed](gateway-called-other-bytes-failed.md): After a restart, `comet-rpc` called an applied transaction failed
- [gateway-code-zero](gateway-code-zero.md): `broadcast_tx_sync` gave code 0 for a rejection
- [gateway-confirmed-a-repeat](gateway-confirmed-a-repeat.md): `comet-rpc` confirmed a write that it never sent
- [gateway-dated-a-rejection](gateway-dated-a-rejection.md): `comet-rpc` dated a rejected query at a height where it was untrue
- [gateway-kept-a-rejection](gateway-kept-a-rejection.md): `comet-rpc` reported the rejection of bytes that had applied
- [gateway-late-result](gateway-late-result.md): `comet-rpc` never learned a late result, and then called an applied payment failed
- [gateway-reorders](gateway-reorders.md): `comet-rpc` reordered an account's transactions, and published those that then failed
- [gateway-timeout-height](gateway-timeout-height.md): A payment applied long after its `timeoutHeight`
- [genesis-by-a-later-release](genesis-by-a-later-release.md): An upgraded ABCI application ran the genesis, and its earlier program took that over
- [import-by-earlier-rules](import-by-earlier-rules.md): An ABCI application failed for ever to import a state beyond the halt height
- [import-outlasted-the-snapshot](import-outlasted-the-snapshot.md): A slow ABCI import never ended
- [import-with-nobody-left-to-ask](import-with-nobody-left-to-ask.md): An import waited eight minutes with nobody left to ask
- [lost-files-needed-an-operator](lost-files-needed-an-operator.md): An ABCI application that lost its files stayed down
- [new-program-asked-for-too-soon](new-program-asked-for-too-soon.md): After a vote, a node asked for the new program while it still needed the old
- [replay-ignored-the-archive-mark](replay-ignored-the-archive-mark.md): A replay deleted an archive's ABCI past if the configuration said `archive = false`
- [snapshot-past-halt-height](snapshot-past-halt-height.md): A snapshot took a node past its halt height, where the earlier program gave wrong answers
- [state-on-a-mount-point](state-on-a-mount-point.md): An ABCI state on a mount point could not be built anew
- [variable-in-braces](variable-in-braces.md): `${ABCI_DATA}` in a command became a directory of that name
- [wrong-advice-after-a-vote](wrong-advice-after-a-vote.md): After an upgrade by vote, the advised halt did not bring a copy back

# Bugs: history

<!-- Generated by journal/index. -->

- [a-backfill-called-pruned-what-it-then-fetched](a-backfill-called-pruned-what-it-then-fetched.md): A backfill called receipts pruned that it then fetched and served
- [a-quick-liar-had-receipts-called-pruned](a-quick-liar-had-receipts-called-pruned.md): A quick liar had skipped receipts called pruned
- [a-share-of-the-serving-rate-below-the-chain](a-share-of-the-serving-rate-below-the-chain.md): A replay's share of the serving rate can be less than the chain commits
- [a-skipped-receipt-seemed-to-stay-pending](a-skipped-receipt-seemed-to-stay-pending.md): A wiped node seemed to call a receipt pending for good after its peers had pruned it
- [a-test-cut-its-hole-on-the-wrong-goroutine](a-test-cut-its-hole-on-the-wrong-goroutine.md): A test of a read amid pruning sometimes pruned on the wrong goroutine
- [an-archives-only-copy-rotted-unseen](an-archives-only-copy-rotted-unseen.md): A changed bit in an archive went unseen until every other copy was pruned
- [application-never-restored](application-never-restored.md): An application never came back, although a peer had what it needed
- [archive-retried-a-failed-read](archive-retried-a-failed-read.md): An archive's application hung while it could not read a table
- [archive-skipped-at-a-failure](archive-skipped-at-a-failure.md): An archive that had waited ten minutes for a pruned height skipped it at the next failure
- [backfill-and-mend-gave-up-on-a-keeper](backfill-and-mend-gave-up-on-a-keeper.md): A backfill and a mend gave up on the only keeper of a height
- [backfill-during-pruning](backfill-during-pruning.md): A backfill could count on batches that a pruning was about to delete
- [backfill-ended-at-a-keepers-gap](backfill-ended-at-a-keepers-gap.md): An archive never fetched what a peer kept below heights that nobody had
- [backfill-ended-at-missing-results](backfill-ended-at-missing-results.md): One sub-block's missing results ended every backfill
- [backfill-ended-over-a-failed-read](backfill-ended-over-a-failed-read.md): A backfill was called done while a connected validator only failed to read the older history
- [backfill-filled-the-disk](backfill-filled-the-disk.md): A backfill for an application that was down filled the disk, and stopped the node
- [batch-file-put-back-stayed-unread](batch-file-put-back-stayed-unread.md): A batch file that was put back from a backup stayed unread
- [catch-up-by-snapshot-never-ends](catch-up-by-snapshot-never-ends.md): A distant node beside silent validators gave up each replay for another snapshot
- [catch-up-last-heights](catch-up-last-heights.md): Peers that answer just in time kept a returning node a few heights behind
- [catch-up-patience](catch-up-patience.md): Late but true answers kept a returning node behind for good
- [catch-up-slow-connections](catch-up-slow-connections.md): Honest peers on slow connections were all passed over
- [clock-jump-prunes-receipts](clock-jump-prunes-receipts.md): A jump of some clocks deleted young receipts on every validator
- [compaction-prunes-receipts](compaction-prunes-receipts.md): A compaction made history prune receipts that were within its retention
- [copies-of-live-batches](copies-of-live-batches.md): A validator on a thin link fetched again what it was being sent, and never caught up
- [damage-stopped-an-archive-without-snapshots](damage-stopped-an-archive-without-snapshots.md): Beside an application without snapshots, one damaged height below its gap stopped an archive at every start
- [damaged-batch-never-fetched](damaged-batch-never-fetched.md): A damaged batch that a client or a start met was never fetched again
- [damaged-link-stays](damaged-link-stays.md): A link that was damaged while its node ran was never fetched again
- [damaged-log-passed-for-torn](damaged-log-passed-for-torn.md): One changed bit in the newest write-ahead log deleted sound heights
- [earlier-heights-were-indexed-only-once](earlier-heights-were-indexed-only-once.md): A node that fetched the heights from before format 4 again could never prove them
- [failed-import-repeated-for-ever](failed-import-repeated-for-ever.md): An import that the application failed was repeated at the same height for ever
- [failed-read-called-pruned](failed-read-called-pruned.md): A failed read below a gap was answered as a pruning
- [failed-read-told-as-pruned](failed-read-told-as-pruned.md): A failed read was told to peers as a pruning, and an archive skipped those heights for good
- [failed-reads-held-a-follower](failed-reads-held-a-follower.md): A follower whose only source had a bad sector stayed behind without a bound
- [faults-of-the-archives-fixes](faults-of-the-archives-fixes.md): Six faults that the fixes of history caused or left
- [follower-could-not-replay-from-an-archive](follower-could-not-replay-from-an-archive.md): A follower without snapshots could not replay from an archive
- [follower-made-an-archive](follower-made-an-archive.md): A follower that was made an archive never filled itself
- [follower-with-a-pass-stopped-pruning](follower-with-a-pass-stopped-pruning.md): A listed follower with a pass kept validators from pruning
- [followers-of-chosen-applications-starved-those-below](followers-of-chosen-applications-starved-those-below.md): A follower that was fed by followers of chosen applications never got the others
- [founder-knows-no-peer](founder-knows-no-peer.md): A founder with an empty disk never returned
- [heights-fetched-over-and-over](heights-fetched-over-and-over.md): A replay that was held up fetched the same heights over and over
- [histories-below-a-gap](histories-below-a-gap.md): An archive with a gap called every history below it pruned
- [history-grows-in-an-outage](history-grows-in-an-outage.md): History grew without bound while an application was down
- [history-unsynced-without-commits](history-unsynced-without-commits.md): While no application committed, a power loss took heights
- [history-without-its-beginning](history-without-its-beginning.md): After a leap, an account's history began at the leap
- [hole-in-history](hole-in-history.md): A hole in history passed for proof that a payment had lapsed
- [hung-peer-hid-the-keeper](hung-peer-hid-the-keeper.md): Beside a validator that hung, an archive stopped asking the one that had its heights
- [import-awaited-a-pruned-certificate](import-awaited-a-pruned-certificate.md): An import awaited a pruned certificate for ever, and its application never ran again
- [import-waits-for-a-passed-height](import-waits-for-a-passed-height.md): An import waits two minutes for a height that the only running copy has passed
- [imports-without-end](imports-without-end.md): An application imported one snapshot after another, and never ran
- [large-link-never-crosses-a-thin-line](large-link-never-crosses-a-thin-line.md): A large link never crossed a thin line
- [leap-too-large-after-an-import](leap-too-large-after-an-import.md): The leap after the import of a large state was too large
- [liar-chose-the-refusal](liar-chose-the-refusal.md): One liar could choose why a read was refused
- [liar-spoiled-every-landmark](liar-spoiled-every-landmark.md): A liar could spoil every landmark, and keep an application from being restored
- [links-not-asked-of-followers](links-not-asked-of-followers.md): After a change of validators, a recovery from a follower never went on
- [listed-archive-forgotten](listed-archive-forgotten.md): Validators forgot a listed archive with their disks, or at an upgrade
- [lookup-overtaken-by-a-sweep](lookup-overtaken-by-a-sweep.md): A lookup that a sweep overtook could call a settled transaction pending
- [mended-loss-was-not-logged](mended-loss-was-not-logged.md): A loss that was mended at once was not logged
- [new-disks-dropped-what-awaited-an-archive](new-disks-dropped-what-awaited-an-archive.md): Disks that were replaced in turn lost the history that awaited an archive
- [no-snapshots-cost-a-validator](no-snapshots-cost-a-validator.md): One application without snapshots kept a validator that had been away from ever voting again
- [one-peer-on-a-slow-link](one-peer-on-a-slow-link.md): A node with one honest peer on a slow link stayed behind for good
- [passing-read-error-taken-for-damage](passing-read-error-taken-for-damage.md): An archive took a passing read error of its own for lost data, and skipped the states below its gap
- [reads-below-a-leap](reads-below-a-leap.md): Reads of the last 60 heights were pruned after a leap
- [receipts-called-pruned-in-a-backfill](receipts-called-pruned-in-a-backfill.md): Receipts were called pruned while the backfill fetched them
- [record-too-long-to-fetch](record-too-long-to-fetch.md): A height's record could be too long for any node to fetch
- [remedy-for-lost-data](remedy-for-lost-data.md): After a third had lost its data, the handbook's remedy could fail, and no node named the height
- [replay-holds-many-cuts](replay-holds-many-cuts.md): A node that caught up could hold a full cut for every height that was on its way
- [replies-on-a-thin-link](replies-on-a-thin-link.md): Over a thin link, large chunks and pages were given up just before they arrived
- [restore-awaits-a-link-after-the-last](restore-awaits-a-link-after-the-last.md): A restore waited for a link that did not exist
- [results-of-a-copy-that-is-down](results-of-a-copy-that-is-down.md): Nobody fetched or claimed the results of a copy that was down
- [safe-to-go-on-too-soon](safe-to-go-on-too-soon.md): A node called it safe to empty the next disk while history was still on its way
- [seed-cuts-a-followers-connection](seed-cuts-a-followers-connection.md): A seed made a distant follower cut its own connection
- [slow-copy-never-leapt](slow-copy-never-leapt.md): A copy whose calls were slow stayed behind after a restart
- [slow-peer-taken-to-have-pruned](slow-peer-taken-to-have-pruned.md): A peer that was still sending a height counted as having pruned it, and an archive skipped those states for good
- [slow-replay-took-no-snapshot](slow-replay-took-no-snapshot.md): A slow application's replay never gave way to a snapshot
- [small-retention-prunes-too-much](small-retention-prunes-too-much.md): A small retention in bytes lost most of its receipts to one file of the batch log
- [snapshot-after-snapshot](snapshot-after-snapshot.md): On a slow link a node took one snapshot after another, and never arrived
- [snapshot-outlasts-the-retention](snapshot-outlasts-the-retention.md): A node whose snapshot takes longer than its peers keep a height never catches up
- [snapshot-skipped-results](snapshot-skipped-results.md): An application's snapshot skipped results that only its replay could make
- [start-asks-only-with-its-old-key](start-asks-only-with-its-old-key.md): A validator without data could not start across its second change of keys
- [start-takes-silence-for-denial](start-takes-silence-for-denial.md): A validator with later keys and no data exited if it started before its peers
- [stop-waited-for-a-sweep](stop-waited-for-a-sweep.md): A node that restarted during an application's outage might not stop cleanly
- [stranded-node-starved-its-backfill](stranded-node-starved-its-backfill.md): The backfill of a node that was stranded below its halt height yielded for ever
- [the-log-of-rows-ate-the-retention](the-log-of-rows-ate-the-retention.md): The log of rows counted against a retention by size, so receipts were pruned in its place
- [timer-gave-a-keeper-up](timer-gave-a-keeper-up.md): A timer or a missing link gave up the only keeper of older history
- [two-peers-hid-a-pruning](two-peers-hid-a-pruning.md): Two faulty peers kept a node from ever believing that a height was pruned
- [unreadable-index-failed-a-history](unreadable-index-failed-a-history.md): A history failed as `INTERNAL` over a file that could have been made again
- [void-link-stays](void-link-stays.md): An amendment in void heights outlived `--void-above`

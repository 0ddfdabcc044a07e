# Bugs: execution

<!-- Generated by journal/index. -->

- [a-dead-application-stopped-all-histories](a-dead-application-stopped-all-histories.md): An application that died or hung everywhere stopped the histories and keyed payments of all the others
- [a-follower-dissented-over-an-omitted-application](a-follower-dissented-over-an-omitted-application.md): A follower dissented for good over an application that it omitted
- [alarm-waits-for-every-segment](alarm-waits-for-every-segment.md): A dissenter's alarm, and its return to voting, waited a second for every segment of the height
- [archive-stayed-out-without-snapshots](archive-stayed-out-without-snapshots.md): Beside one application without snapshots, an archive that was long away never came back
- [archive-waited-for-a-dead-application](archive-waited-for-a-dead-application.md): An archive that was long away stayed out while one of its applications was down
- [busy-application-starves-bundles](busy-application-starves-bundles.md): An application that singles kept busy ran no bundle
- [dead-application-before-the-first-height](dead-application-before-the-first-height.md): An application that was down before the first height stopped all the others
- [dispute-filled-the-disk](dispute-filled-the-disk.md): During a dispute, one faulty proposer could fill every validator's disk
- [dispute-outlived-an-upgrade](dispute-outlived-an-upgrade.md): Under quarantine, a bundle's dispute outlived a suspension and a second upgrade
- [dissent-not-saved](dissent-not-saved.md): A dissent that could not be saved was forgotten at a restart
- [dissent-showed-a-splits-evidence](dissent-showed-a-splits-evidence.md): A dissent showed the height and evidence of an earlier split
- [dissent-was-lowered](dissent-was-lowered.md): A dissent could end below the height that had begun it
- [dissenter-wrongly-made-to-vote](dissenter-wrongly-made-to-vote.md): The simulation demanded a vote of a dissenter that could not be shown right
- [door-beside-a-hung-application](door-beside-a-hung-application.md): Beside a hung application, the door refused the wrong work, and a bundle ran after its end
- [dry-run-forgot-the-price](dry-run-forgot-the-price.md): A dry run forgot the price
- [dry-run-froze-the-node](dry-run-froze-the-node.md): A dry run froze the node
- [dry-run-leaves-a-version](dry-run-leaves-a-version.md): A dry run whose reply was late or too large left a version in the application
- [dry-run-of-two-heights](dry-run-of-two-heights.md): A dry run mixed two heights, saw pending references, and blamed a sound application
- [early-vote-spoilt-the-history](early-vote-spoilt-the-history.md): An early vote for format 3 left a history that could not be replayed
- [false-dissent-without-rules-from](false-dissent-without-rules-from.md): A node that lacked `rules_from` dissented falsely
- [false-split](false-split.md): One faulty proposer could stage a split, to raise an alarm, keep bundles out or fill a disk
- [first-report-was-the-liars](first-report-was-the-liars.md): A liar whose report came first could have a dissent name another transaction
- [floods-from-fresh-keys](floods-from-fresh-keys.md): Floods of bundles from fresh keys made honest ones expire, or be refused
- [founders-outlasted-the-rounds](founders-outlasted-the-rounds.md): The founders' rows outlasted the rounds
- [free-legs-shut-out-changes-of-keys](free-legs-shut-out-changes-of-keys.md): One validator had most changes of keys refused
- [full-table-shut-out-operators](full-table-shut-out-operators.md): A full table of rows shut out operators with offline keys
- [held-megablocks-weigh-too-little](held-megablocks-weigh-too-little.md): Megablocks that were held for a lagging application counted for a small part of what they kept
- [holdings-were-used-up](holdings-were-used-up.md): A stranger could keep an issuer's further assets out of all other applications
- [hung-application-kept-batches](hung-application-kept-batches.md): A hung application kept everybody's batches in memory
- [idle-copy-without-the-rules](idle-copy-without-the-rules.md): An idle program that lacked the rules in force stayed current, and answered by its old ones
- [key-used-up-the-references](key-used-up-the-references.md): A replaced key left its account without any reference
- [late-bundles-filled-the-room](late-bundles-filled-the-room.md): Bundles that could never run shut their payer out
- [lying-witness-named-a-transaction](lying-witness-named-a-transaction.md): One liar could have a dissent's alarm name the wrong transaction
- [old-queries-by-new-rules](old-queries-by-new-rules.md): A node without `rules_from` answered named queries from before an upgrade by the new rules
- [one-bundle-ended-any-node](one-bundle-ended-any-node.md): One unsigned bundle ended any node
- [operator-overrode-the-council](operator-overrode-the-council.md): An operator that was being replaced overrode the council's new keys
- [quarantine-halted-the-chain](quarantine-halted-the-chain.md): Quarantine did not let the other applications go on
- [quarantined-bundle-left-no-evidence](quarantined-bundle-left-no-evidence.md): Under quarantine, a dispute over a bundle left no evidence and no line in the log
- [query-by-later-rules](query-by-later-rules.md): After an upgrade, a named query at an earlier height was answered by the new rules
- [queued-file-applied-after-its-end](queued-file-applied-after-its-end.md): A queued file of one leg applied after its end
- [receipt-missing-after-an-outage](receipt-missing-after-an-outage.md): A receipt was missing after an application's outage
- [results-too-large-to-run-or-fetch](results-too-large-to-run-or-fetch.md): Joined legs gave results that no node could take from its application, or fetch from a peer
- [single-waited-across-an-upgrade](single-waited-across-an-upgrade.md): A single that waited across an upgrade stranded a copy whose release had dropped the old rules
- [singles-only-dissent-had-no-alarm](singles-only-dissent-had-no-alarm.md): The status named no evidence for the dissent of a `singles_only` application
- [slow-commit-froze-an-application](slow-commit-froze-an-application.md): An application whose Commit outlasts a height never ran another transaction
- [snapshot-ended-a-dissent](snapshot-ended-a-dissent.md): A dissenter voted again without having got its height right
- [split-without-an-alarm](split-without-an-alarm.md): A disagreement beside an absent validator raised no alarm
- [twin-bundles](twin-bundles.md): A bundle got the result of its twin, which halted the chain or was certified
- [two-rotations-changed-only-the-node-key](two-rotations-changed-only-the-node-key.md): Two rotations changed only the node key
- [votes-outlasted-their-operators](votes-outlasted-their-operators.md): Votes of operators who had been replaced passed a motion

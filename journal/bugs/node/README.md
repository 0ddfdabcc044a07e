# Bugs: node

<!-- Generated by journal/index. -->

- [abandoned-socket-called-busy](abandoned-socket-called-busy.md): An application that was stopped as it started called its socket busy
- [added-again-and-never-voted](added-again-and-never-voted.md): A validator that was removed and added again with its keys never voted
- [application-from-another-release](application-from-another-release.md): A node restarted an application from another release
- [archive-without-its-disk](archive-without-its-disk.md): An archive whose disk was not mounted began anew
- [backup-held-only-a-link](backup-held-only-a-link.md): The handbook's backup held only a link
- [broken-log-ended-a-node](broken-log-ended-a-node.md): A node ended when the reader of its log did
- [coming-application-taken-for-a-slip](coming-application-taken-for-a-slip.md): The section for a coming application kept every node from starting
- [crash-beside-a-stalled-log](crash-beside-a-stalled-log.md): A process that crashed beside a stalled reader of its log did not end
- [cut-configuration-pruned-history](cut-configuration-pruned-history.md): A configuration that was cut between two lines lowered the retention
- [cut-configuration-served-anyone](cut-configuration-served-anyone.md): A configuration that was cut between two lines opened a node to anyone
- [dead-application-held-up-the-charter](dead-application-held-up-the-charter.md): One dead application at a launch held up the charter, and left all others under rules 0
- [deep-config-ended-every-start](deep-config-ended-every-start.md): An installed config of 10,000 levels kept every node from starting again
- [earlier-build-advised-emptying](earlier-build-advised-emptying.md): An earlier build called this one's history damaged, and advised emptying it
- [every-start-rewrote-the-data](every-start-rewrote-the-data.md): Without room for a note in memory, each start wrote all stored files again
- [failed-change-of-logs-panicked](failed-change-of-logs-panicked.md): An archive's application panicked if its disk failed as it changed logs
- [failed-start-kept-its-tables](failed-start-kept-its-tables.md): Each failed start of an archive's application took all free room and kept it
- [failed-start-panicked](failed-start-panicked.md): A disk that failed during a start could cause a panic in place of a reason
- [failed-sync-passed-for-done](failed-sync-passed-for-done.md): A sync that had failed could pass for done
- [follower-never-renewed-its-pass](follower-never-renewed-its-pass.md): A follower never renewed its pass
- [followers-served-strangers](followers-served-strangers.md): A private network's follower served strangers after a restore, or on one node's word
- [followers-without-a-seat](followers-without-a-seat.md): Followers got no feed although there was room
- [full-disk-outlasted-its-cause](full-disk-outlasted-its-cause.md): A node stayed down on a full disk although it could prune again
- [genesis-never-synced](genesis-never-synced.md): A power loss soon after init emptied the genesis
- [halt-before-save](halt-before-save.md): A node halted before its applications had saved the halt height
- [halt-before-sync](halt-before-sync.md): A power loss after a halt cost an ABCI application blocks that its new rules could not run again
- [halt-hid-a-failed-save](halt-hid-a-failed-save.md): A node exited with 0 at its halt height although an ABCI application had failed to save
- [halt-hid-a-failed-sync](halt-hid-a-failed-sync.md): A node exited with 0 at its halt height although an ABCI application was not synced
- [halt-judged-an-announced-application](halt-judged-an-announced-application.md): A halt failed beside an application that was only announced
- [halt-passed-with-work-undone](halt-passed-with-work-undone.md): A halt exited with 0 although an application had work undone
- [halt-starved-the-backfill](halt-starved-the-backfill.md): After an upgrade, a lost application that could not import never came back
- [halt-waited-for-an-abandoned-application](halt-waited-for-an-abandoned-application.md): A node never exited at its halt height while any application was down
- [halt-waits-for-an-import](halt-waits-for-an-import.md): At a chain's second upgrade, a node that had lost an application's data never halted
- [hang-up-stopped-a-node](hang-up-stopped-a-node.md): SIGHUP stopped a node for good, even under nohup
- [installed-application-was-not-retried](installed-application-was-not-retried.md): An application that could not be started at its installation stayed down
- [links-were-asked-without-the-pass](links-were-asked-without-the-pass.md): A follower with a pass did not start if it had an address for an added validator
- [lost-line-made-an-auditor](lost-line-made-an-auditor.md): A lost line made a member an auditor
- [misspelt-name-left-tables-shared](misspelt-name-left-tables-shared.md): A misspelt name left tables shared
- [moved-data-not-synced](moved-data-not-synced.md): A power loss soon after a move of the data destroyed the history
- [orphans-as-process-one](orphans-as-process-one.md): As process 1 of a container, the node reaped no orphans
- [outage-shut-an-open-follower](outage-shut-an-open-follower.md): In an outage, an open network's follower called everyone a stranger
- [pass-outlived-its-member](pass-outlived-its-member.md): A removed member's follower read and submitted for 90 days
- [proxies-and-outages](proxies-and-outages.md): Proxies, balancers and slow starts
- [reload-in-part](reload-in-part.md): A faulty configuration was applied in part, and a newly listed certificate stayed refused
- [reopening-read-the-files-anew](reopening-read-the-files-anew.md): A correction of a config ended nodes, or kept them away
- [reserve-ignored-await-archive](reserve-ignored-await-archive.md): After a full disk, turning `await_archive` off did not let the node start
- [restart-trusts-the-page-cache](restart-trusts-the-page-cache.md): After a failed sync, a restart trusted the page cache
- [restored-secrets-were-not-synced](restored-secrets-were-not-synced.md): A start did not sync all the secrets of a restored backup
- [rotation-cut-off-an-application](rotation-cut-off-an-application.md): A rotation cut a validator off from its application over TLS
- [rules-from-beside-a-command](rules-from-beside-a-command.md): A built-in application with a `command` did not get `rules_from`
- [stalled-log-froze-a-node](stalled-log-froze-a-node.md): A node froze when the reader of its log stalled
- [start-deletes-sound-tables](start-deletes-sound-tables.md): A start deleted sound tables after damage to one small file
- [stopping-node-is-not-live](stopping-node-is-not-live.md): A node that was stopping answered its liveness probe with 503
- [upgrade-taken-for-a-bad-disk](upgrade-taken-for-a-bad-disk.md): A node that had to be upgraded was told to empty its data
- [wrapper-left-its-children](wrapper-left-its-children.md): A killed node left a wrapper's children running

# Bugs: api

<!-- Generated by journal/index. -->

- [a-handlers-panic-was-swallowed](a-handlers-panic-was-swallowed.md): A panic in a handler of the API was swallowed, and left its locks held
- [admitted-bundle-refused-as-backlog](admitted-bundle-refused-as-backlog.md): A bundle that had been admitted could be refused as backlog, and then apply
- [an-index-page-showed-rivals-holdings](an-index-page-showed-rivals-holdings.md): A member read its rivals' holdings from a page of an index (money-6)
- [application-denied-by-a-node-behind](application-denied-by-a-node-behind.md): A node that was behind said for good that an installed application did not exist
- [cancelled-queries-pile-up](cancelled-queries-pile-up.md): A cancelled query freed its turn while the application went on with it
- [connections-take-every-descriptor](connections-take-every-descriptor.md): Idle connections could take a node's last file descriptor
- [copies-took-the-room-for-receipts](copies-took-the-room-for-receipts.md): Copies of one transaction took the room for receipts
- [few-heights-behind-passed-for-current](few-heights-behind-passed-for-current.md): A node a few heights behind a slow chain passed for current
- [follower-forgot-what-it-admitted](follower-forgot-what-it-admitted.md): A follower refused as backlog a bundle that it had itself admitted
- [full-watches-ended-each-other](full-watches-ended-each-other.md): A node kept only 157 full watches of the 1,024 that it promises
- [header-table-crash](header-table-crash.md): One connection could crash any node by resizing its header table
- [late-work-cannot-be-dated](late-work-cannot-be-dated.md): A kept megablock could not be read once the height that ordered its work was pruned
- [links-only-from-a-current-node](links-only-from-a-current-node.md): A node that was not current served receipts that a new client could not verify
- [megablock-too-large-to-read](megablock-too-large-to-read.md): A valid megablock could be too large for any client, and cost its node gigabytes
- [new-addresses-get-past-the-budget](new-addresses-get-past-the-budget.md): Ever new addresses got past the budget for reads
- [newest-megablock-called-pruned](newest-megablock-called-pruned.md): Just after a snapshot, the newest megablock was called pruned
- [old-submissions-escape-their-bounds](old-submissions-escape-their-bounds.md): Old submissions took memory without bound, and were looked up outside the budget
- [overload-was-silence](overload-was-silence.md): Overload lowered what was settled
- [page-calls-settled-pending](page-calls-settled-pending.md): The web page called a settled transaction pending
- [page-could-not-verify-some-calls](page-could-not-verify-some-calls.md): The page could not verify an honest node's long or unusual call
- [page-verified-what-it-did-not-show](page-verified-what-it-did-not-show.md): The page called a false balance verified
- [page-verified-what-it-had-not-read](page-verified-what-it-had-not-read.md): The page said "Verified" of what it had not read
- [pruned-named-a-skipped-height](pruned-named-a-skipped-height.md): A pruned query named a height that did not answer either
- [ready-without-an-added-application](ready-without-an-added-application.md): A node was ready without an application that the council had added
- [removed-origin-went-on](removed-origin-went-on.md): A page of a removed origin went on reading and submitting
- [sent-replies-pile-up](sent-replies-pile-up.md): A flood of large replies took a node's memory without bound
- [starved-node-dropped-a-connection](starved-node-dropped-a-connection.md): A node that was starved of CPU dropped a sound connection
- [strangers-crowd-out-members](strangers-crowd-out-members.md): Strangers with many addresses could close a member's connections
- [stream-open-for-40-seconds](stream-open-for-40-seconds.md): A stream of submissions stayed open for over 40 s
- [tokens-were-guessed-freely](tokens-were-guessed-freely.md): A wrong token cost no more than any other call
- [untrue-words](untrue-words.md): Nodes, their page and the commands said things that were not true

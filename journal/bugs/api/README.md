# Bugs: api

<!-- Generated by journal/index. -->

- [admitted-bundle-refused-as-backlog](admitted-bundle-refused-as-backlog.md): A bundle that had been admitted could be refused as backlog, and then apply
- [cancelled-queries-pile-up](cancelled-queries-pile-up.md): A cancelled query freed its turn while the application went on with it
- [connections-take-every-descriptor](connections-take-every-descriptor.md): Idle connections could take a node's last file descriptor
- [follower-forgot-what-it-admitted](follower-forgot-what-it-admitted.md): A follower refused as backlog a bundle that it had itself admitted
- [header-table-crash](header-table-crash.md): One connection could crash any node by resizing its header table
- [late-work-cannot-be-dated](late-work-cannot-be-dated.md): A kept megablock could not be read once the height that ordered its work was pruned
- [megablock-too-large-to-read](megablock-too-large-to-read.md): A valid megablock could be too large for any client, and cost its node gigabytes
- [new-addresses-get-past-the-budget](new-addresses-get-past-the-budget.md): Ever new addresses got past the budget for reads
- [newest-megablock-called-pruned](newest-megablock-called-pruned.md): Just after a snapshot, the newest megablock was called pruned
- [old-submissions-escape-their-bounds](old-submissions-escape-their-bounds.md): Old submissions took memory without bound, and were looked up outside the budget
- [page-calls-settled-pending](page-calls-settled-pending.md): The web page called a settled transaction pending
- [pruned-named-a-skipped-height](pruned-named-a-skipped-height.md): A pruned query named a height that did not answer either
- [sent-replies-pile-up](sent-replies-pile-up.md): A flood of large replies took a node's memory without bound
- [strangers-crowd-out-members](strangers-crowd-out-members.md): Strangers with many addresses could close a member's connections

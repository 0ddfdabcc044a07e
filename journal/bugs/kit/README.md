# Bugs: kit

<!-- Generated by journal/index. -->

- [a-freeze-outgrew-its-growth](a-freeze-outgrew-its-growth.md): The documented freeze was `full` beside an EVM instance
- [a-new-block-interval-cut-the-reach-of-reads](a-new-block-interval-cut-the-reach-of-reads.md): A longer block interval cut the reach of reads at once, and a restart forgot a shorter one
- [added-numbers-counted-as-growth](added-numbers-counted-as-growth.md): Plain transfers were rejected as full after an upgrade (money-5)
- [an-archive-gave-up-past-states-without-a-word](an-archive-gave-up-past-states-without-a-word.md): An archive that had lost one directory gave up past states without a word
- [an-older-state-let-an-archive-skip](an-older-state-let-an-archive-skip.md): An older copy of `state/` lets an archive skip states (open)
- [built-in-results-changed-silently](built-in-results-changed-silently.md): The built-in applications changed their results, and a node that replayed dissented
- [cache-ignored-the-setting](cache-ignored-the-setting.md): Lowering `state_memory_mib` made an application take more memory
- [damaged-archive-piles-up-tables](damaged-archive-piles-up-tables.md): An archive's application that has a damaged table piles up files
- [due-work-stops](due-work-stops.md): Due work stopped in four ways, and nothing said so
- [founders-kept-numbers-from-growing](founders-kept-numbers-from-growing.md): Founders could fill a state so that others' payments failed
- [free-growth-opened-the-reserve](free-growth-opened-the-reserve.md): A bound on free growth opened the reserve to strangers
- [full-state-kept-expired-records](full-state-kept-expired-records.md): A full state stayed full after its records had expired
- [installation-taken-for-an-upgrade](installation-taken-for-an-upgrade.md): An archive asked for an earlier program that never existed
- [joined-payment-stopped-an-application](joined-payment-stopped-an-application.md): A joined payment stopped an application that asked for contexts
- [leap-on-cold-pages](leap-on-cold-pages.md): A leap reads cold pages one at a time, and so never catches up
- [log-with-a-gap](log-with-a-gap.md): A start took a log with a gap for whole
- [lost-state-erased-the-archive](lost-state-erased-the-archive.md): An archive's application that lost `state/` erased its archived heights
- [overridden-writes-filled-memory](overridden-writes-filled-memory.md): Small transactions on one large record took gigabytes
- [past-query-knew-foreign-assets](past-query-knew-foreign-assets.md): A query of a past height changed with the upgrade
- [payment-reached-a-new-invoice](payment-reached-a-new-invoice.md): A payment that was under way reached a new invoice
- [query-under-dropped-rules](query-under-dropped-rules.md): A release that had dropped old rules answered past heights by the new ones
- [reads-fell-short-with-large-records](reads-fell-short-with-large-records.md): Proven reads did not reach `history.reads` back if records were large
- [reasons-depended-on-unicode](reasons-depended-on-unicode.md): A result depended on the release of Go that built the application
- [restored-accounts-were-not-read](restored-accounts-were-not-read.md): A ledger stayed down after its accounts file was restored
- [state-without-a-bound](state-without-a-bound.md): Keys that own nothing could fill every validator's memory for good
- [status-kept-the-first-limit](status-kept-the-first-limit.md): The status kept the first limit after the council had added room
- [unknown-method-was-costly](unknown-method-was-costly.md): A call of an unknown method cost far more than its size

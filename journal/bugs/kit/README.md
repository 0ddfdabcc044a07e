# Bugs: kit

<!-- Generated by journal/index. -->

- [built-in-results-changed-silently](built-in-results-changed-silently.md): The built-in applications changed their results, and a node that replayed dissented
- [damaged-archive-piles-up-tables](damaged-archive-piles-up-tables.md): An archive's application that has a damaged table piles up files
- [full-state-kept-expired-records](full-state-kept-expired-records.md): A full state stayed full after its records had expired
- [leap-on-cold-pages](leap-on-cold-pages.md): A leap reads cold pages one at a time, and so never catches up
- [lost-state-erased-the-archive](lost-state-erased-the-archive.md): An archive's application that lost `state/` erased its archived heights
- [reasons-depended-on-unicode](reasons-depended-on-unicode.md): A result depended on the release of Go that built the application
- [state-without-a-bound](state-without-a-bound.md): Keys that own nothing could fill every validator's memory for good
- [unknown-method-was-costly](unknown-method-was-costly.md): A call of an unknown method cost far more than its size

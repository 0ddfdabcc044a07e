# After an upgrade, a named query at an earlier height was answered by the new rules

**How it showed.** A release raised a fee from 1% to 5%, and set `RulesFrom`. The same named query at height 4 gave 1,010 before the upgrade at height 30, and 1,050 after it, on a validator and on an archive.

**Found by.** A tester of the core, with real processes. A tester of halts and upgrades found it in the ABCI adapter, also with real processes.

**Cause.** `RulesFrom` kept a release from executing earlier heights, but not from computing answers about them.

**Fix.** The kit refuses a named query below `RulesFrom` as a height that it does not keep, so the node says `PRUNED` and names a height that answers. The halt height is refused too, since nodes that linger there answer by the old rules.
The application decides, since the node's knowledge of a program is out of date for a moment after each restart.
The ABCI adapter does the same below `--rules-from`.

**Tests.** `TestANamedQueryIsNotAnsweredByLaterRules`, and for the adapter `TestANamedQueryIsNotComputedByLaterRules`.

**Cost.** An archive no longer runs named queries at heights before such an upgrade. Keys can still be read there, with proofs. Only the earlier program has the right answer.

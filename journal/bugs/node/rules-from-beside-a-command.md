# A built-in application with a `command` did not get `rules_from`

**How it showed.** After an upgrade, one validator ran its ledger by `command = ["/path/megablock", "app", "ledger"]`. It answered a named query below the upgrade by the new rules. Once its disk was replaced, it replayed the old heights and raised a false dissent.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** The node passed `--rules-from` only in the command that it made itself, and `megablock app` does not read the home when a node starts it.

**Fix.** The node gives every command `MEGABLOCK_BUILT_IN_RULES_FROM`, which only `megablock app` reads. The program of version 1 does not know it, and so still runs the old heights.

**Cost.** A wrapper that clears the environment must pass that variable on, like the others. When this release is in turn the earlier program under a later node, its command needs its own `--rules-from`, which overrides the variable.

**Tried in vain.** On paper: the kit's `MEGABLOCK_RULES_FROM`, which would have reached applications with other rules, and a refusal to start, since the node cannot tell a wrapper from the earlier program.

**Test.** `TestABuiltInApplicationSkipsTheHeightsBeforeItsRules` now has a follower with such a command.

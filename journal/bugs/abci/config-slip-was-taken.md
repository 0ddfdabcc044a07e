# A slip in an application's config was taken, and could never be corrected

**How it showed.** `genesis` took `commited_reads`. The chain began, the adapter ended at each start, and no node was ever ready, even once the council had suspended the application.

**Found by.** A model-run test of the documented procedures at 5083a1bd (outside-6).

**Cause.** Only the application read its config, at its first start.

**Fix.** `genesis`, `amend` and `dev` read a `singles_only` config with the adapter's own code, and refuse keys that are repeated or differ only in case. `amend` starts a built-in application in memory before it installs it. For a genesis that was edited by hand, a validator whose command has `megablock abci` does not vote for the first height. A suspended application that has never run does not count for readiness. One that has run still does, or machines that are replaced in turn would lose its state.

**Cost.** Nothing marks an application as ABCI, so another `singles_only` one with a config needs `--not-abci` or `--force`.

**A bug in the fix.** A model-run test found that it refused keys which differ in case for any program, although one may mean both (tenant-4). It now judges only the configs that megablock reads: `TestTheKeysOfAnotherProgramsConfigMayDifferOnlyInCase`.

**A correction.** The command cannot run a stranger's program. So under [format 3](../../decisions/format-3.md) the council can replace the config of a suspended application whose root no manifest has given. No validator votes for such a root while it is suspended, or while its programs predate a correction.
Each node reopens for that, which pauses the chain for about a second. It first moves aside what a copy has stored under the old config, which a model-run test of the fix found missing (chisel-3). The operator must do that for a program that the node does not run, and restart it.
See `TestTheCouncilCorrectsAConfigThatKeptAnApplicationFromStarting` and `TestNoRootCanComeOfAConfigThatIsReplaced`.

**Tests.** `TestASlipInAConfigIsRefusedWhereItIsGiven`, `TestAmendChecksTheConfigOfABuiltInApplication`, `TestAValidatorFoundsNoChainOnAConfigThatItsAdapterRefuses`, `TestANodeIsReadyWithoutASuspendedApplicationThatHasNeverRun`.

# A lost line made a member an auditor

money-11, ops-5 and outside-12, found by model-run tests of 4d36357a on real processes. On a network whose genesis is from before format 4, a member without a list read everything. So did one with `auditor = false`, and one whose `accounts` line was lost from the end of `config.toml`.

The cause was an exception that spared old networks an upgrade step. The reports proposed to remember that a node has had scopes, or to tell `false` from absent. Both keep a default that leaks, so the exception is deleted: only `auditor = true` reads everything. It costs old networks one upgrade step.

The same mistake was in `[api.shared]`, whose loss shared the default tables again. The file `MEMBERS` now notes each built-in application whose list the operator has replaced, and such an application shares nothing while its list is missing. The last release only asks whether that file exists, so a node can go back.

Tests: `TestOnlyAnAuditorReadsEverything`, and `TestAConfigurationThatIsCutShortGrantsNothing`, which cuts the file at every byte. The first replaces `TestWhoReadsEverything`, which pinned the exception.

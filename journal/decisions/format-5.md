# Format 5, and the first upgrade beside the release before

Some fixes after 4d36357a change results, and that release promised an upgrade without a halt. So they go into one new charter format, and one new version of each application's rules. [The reference](../../docs/reference/charter.md#format-5) lists the rules.

- **A network of format 2 or 3 passes 4 first.** 4d36357a rejects a vote for 5 there, and the two releases must give each vote the same result. `status` prints one motion at a time.
- **A validator declares nothing on a network that has format 5 already.** An undeclared validator counts as 4, so each launch would otherwise have sent one transaction for each validator, to no end.
- **The test rolls from the real program.** `TestANetworkOfTheLastReleaseRollsToThisOne` builds 4d36357a from the history, and has its own commands make the homes, the genesis, an encrypted key, a sealed file and both kinds of index. It takes a validator and the archive back, and has a new archive replay everything. On a shared machine the longest gap between receipts was 104 ms, at 100 payments a second. It replaces the flag `-roll-from`, which nothing ran.

# An index of accounts ran on through a voiding, and a sound one was called void

pay-11 and pay-8, found by model-run tests of 4d36357a.

**pay-11.** A watch outlasts a recovery with `--void-above`, and only the whole index checked that each height follows the last. So the index kept a voided payment, and lacked a true one.

The report proposed to confirm the last row before each commit. That costs a round trip for each, and misses a true payment at a height that was idle on the void chain and so has no row. A recovery stops the network, so it shows as a pause in the watch. After any pause of a second the indexer now watches again from its last row, and confirms that row. The first version confirmed only if the new watch paused too, which its test caught.

The second passed the tests on a mock chain, and hung on real processes. A client keeps the certificates that it has verified, so it took the new chain's for a lie, and waited for a node with the void one. Its setbacks now say `ErrReplaced` if a quorum has signed the other, and the indexer stops.

**pay-8.** `index --once` at a node that is behind confirmed that node's height, for which such an index often has no row. It now confirms the highest row at or below it. A missing last row is still an error.

Tests: `TestARunningIndexOfAccountsStopsWhenItsHeightsAreVoided`, `TestAnIndexOfAccountsStopsAtAVoidHeightWhileItRuns`, `TestAnIndexOfAccountsGetsAPaymentInAHeightThatWasIdleBeforeARecovery`, `TestAnIndexOfAccountsThatIsAheadOfItsNodeIsNotCalledVoid`.

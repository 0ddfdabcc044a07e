# An application that died or hung everywhere stopped the histories and keyed payments of all the others

**Found by.** A model that recorded clients' requests under faults at 4d36357a (record-1).

**How it showed.** With round trips of 80 ms, the exchange was killed on all four validators while it had work. Plain payments in the ledger went on.
But until the exchange came back, every `GetHistory` was `HEIGHT_NOT_REACHED`, watches and streams of megablocks fell silent, and `tx --idempotency-key` sent nothing.

**Cause.** There were two. Validators had run a height and voted for it, and only the driver put its results in history, after the decision. A death in between dropped the session's steps, and a hang held the driver in `Info`.
So no node had those results. And the index of histories took a height only with the results of every application, and followed no later one.

**Fix.**

- A replica keeps the steps of an ended session for 64 heights. `Relay`, which already runs beside the driver for each decided sub-block, looks there and in the live session for results with the decided root before it asks peers.
- Results can still be lost, if all validators restart too. After a second the index then takes the height without them, and notes what is owed. The cut shows which references and keys those transactions carry,
  so searches for any other pass, and so do the other applications' histories. An account's page ends there, and names the application, since an output can name any account.
- A run that is owed results stays in memory. So no file is incomplete, and 4d36357a can still open the index.
- `Info` has a deadline of 20 s, which is as long as a silent connection lasts.
- The vote for the first charter goes by what a program said at its start, if it has died since. Before, that held the charter up for 1,000 heights, and then gave every application rules 0.

**Options.** To write results to disk before the vote would close the last gap, but puts a large write on every height's critical path. A separate index for each application would change the files, and make every page merge up to 64 of them.
A short deadline for `Info` would have freed the driver, but ends the session of any application that is merely busy, and does nothing for a hang in `Commit`.

**Cost.** None while the driver keeps up: `Relay` returns before the search, and the index takes one more read lock for each height. Each of up to 32 heights that are owed can keep a run of 32 MB in memory.

**What is left.** After an application and all validators have failed together, nobody knows the results of the heights that were in flight until that application is back. Accounts' histories and megablocks wait at those heights, and only there.

A model that tested this fix found one more case (t-node-2), which is open. A node that will not run such a height itself, because it omits the application or has skipped the height, gives those results up when no peer has them.
Its histories of every application then begin above that height until the results come, and each page says so by its oldest height. To wait instead would let one liar keep the node from being ready, so the mend is to let
the index pass over results that were given up as it does over those that are owed. That was not tried. `TestResultsThatWereGivenUpCutNoOtherApplicationsHistory` is expected to fail.

**Tests.** `TestOneApplicationsFailureIsOnlyItsOwn`, `TestResultsOutliveAnApplicationThatFailsEverywhereBetweenTheVotesAndTheDecision`, `TestMissingResultsHideOnlyWhatTheyMayConcern`,
`TestMissingResultsHideTheKeysOfTheirTransactions`, `TestAProgramThatNeverAnswersInfoIsUnavailable` and `TestAnApplicationThatHasStartedAndDiedHoldsUpNoCharter`.

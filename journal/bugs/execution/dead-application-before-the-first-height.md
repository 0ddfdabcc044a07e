# An application that was down before the first height stopped all the others

**How it showed.** With one application's process ended before height 1, or never started, on a third of the power, no height committed.

**Found by.** The review of b06c467, by undoing an exception in the simulation (seed 984), and by reading; the record does not say who found the later faults.

**Cause.** The first manifest had to name every application's root, which only the application can compute. A node also forgot a root that it had been told as soon as that process ended.

**Fix.** The replica remembers the root. A manifest may also leave an application's root zero, for as long as it has run nothing and no manifest has named one. A voter accepts a first root only if its own copy has it, or on a polka.
A proposer names it at height 1 unless a round has failed for it, and later as soon as a quorum says that its copies are on time. A node waits 20 s for its applications before the first height, so an ordinary start has every root at once.
No snapshot can be checked against a zero root. None is needed, since the state is that of the genesis: a copy whose node lacks the early history commits the newest height directly.

Zero now has a meaning, so no application may give it as a root. The protocol forbade that, but only `Execute` was checked. After a `Seal` of zero, the next empty height would have said that the application had never run,
and a first root of zero failed the rounds that had work for it. Both are now refused: `TestASealOfZeroIsRefused`, `TestAnApplicationWhoseFirstRootIsZeroFailsNoRound`.

**Tests.** `TestAnApplicationThatDiesBeforeTheFirstHeightHoldsUpOnlyItself`, `TestAnApplicationThatHasNeverAnsweredHoldsUpOnlyItself`, `TestALateApplicationGetsItsTrueRootAndKeepsIt`,
`TestAnApplicationWithoutARootNeedsNeitherHistoryNorASnapshot`, `TestAnApplicationIsNotReadAtAHeightThatHasNoRootOfIt`, and with real processes `TestApplicationsThatFirstAnswerLateServeOnEveryNode`. The simulation no longer brings applications back for the first height.

**Cost.** A zero root is a new value in the manifest, whose encoding is unchanged. An application cannot be read at such a height, and a faulty proposer of the first height can make that one such.
Roots in the genesis would have done too, but whoever writes a genesis would have had to run every application.

**Old data passed for the genesis's state.** A process is believed about its state at a height without its root. So a chain that was started over from the same genesis, while a quorum kept an application's data,
went on without that application, reached the data's height, and named its root. Before, the first height had waited for good. It does so again: a node without a height does not vote while an application has one
(`TestAChainThatStartsOverDoesNotTakeOldDataForItsGenesis`). That costs a sound chain nothing, since the first height is then decided.
Old data that first answers after the first height is that test's second case. A node now notes in its history the root that each copy has at height 0, and until a manifest names one, it takes a copy at a later height only with that root.
`TestAnApplicationThatHasNeverAnsweredHoldsUpOnlyItself` and `TestAFirstRootSurvivesAPowerLossOnceSynced` guard the sound case. The cost: if a node loses its history in that time, and an application that it does not run keeps its data,
that copy stays down until a quorum of others has named the root, or its data is deleted. It holds nothing but the genesis's state.

**Deleting the old data did not help until the node was restarted too.** The replica waited for the chain to reach the data's height, and did not look at the process meanwhile. It now watches for a restart there, as it does between heights:
`TestANodeNoticesThatAnApplicationsOldDataIsDeleted`.

## Another chain's data

That wait also met an ABCI application with the data of another genesis, which the kit has always refused. The adapter now marks its directory with a hash of the genesis's name, time and validators, and does not start on another's. It then holds up only itself: `TestAnAdapterReportsNoHeightOfAnotherGenesis`.
A directory from an earlier release gets the mark of its next start.

No program can end the wait for an application that does report a height. The node sees the same if that height is this chain's, and it has lost its history while the application has not. If a third of the power see that, a new first height would void final receipts.
`TestAnApplicationWithAnotherChainsDataHoldsUpOnlyItself` shows that limit, with a chain that is started over from the same genesis.

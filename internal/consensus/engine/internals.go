package engine

// What the engine relies on in CometBFT's internals, and where. An upgrade means reading
// consensus/state.go again against this list. Each test fails when its item stops holding.
//
//   - setLog, noLog: The private field wal can be set before the start, by reflection. Each message and timeout is written to it
//     once, just before it is handled. TestCometBFTTakesOurLogAndWritesEachInputToIt, TestATimeoutDoesNotOvertakeVotes.
//   - session.deliver: Its queue of messages holds at least maxInFlight. TestCometBFTHasRoomForAllThatIsInFlight.
//   - ticker: The private type of a timeout has these four fields. The package does not compile.
//   - pacer.fire: A timeout is obeyed although it was never asked for, and one of a later round moves it there.
//     TestCometBFTMovesToAnyRoundOnATimeoutAndTakesOurProposer.
//   - session.schedule: It schedules a timeout on entering a round, before it reads Validators.Proposer, which we then set. The
//     same test.
//   - inbox: A lock is released when a vote completes a later polka of a round already reached, and at no other time that
//     matters. TestCometBFTHoldsALockUntilALaterPolkaIsCompleted, TestAPolkaOfASkippedRoundReleasesTheLock.
//   - SignVote: LockedBlock is set before the precommit is asked for, and callbacks may read the exported fields.
//     TestCometBFTHoldsALockUntilALaterPolkaIsCompleted.
//   - SignVote: It dates a vote after the block that it holds, even one that it has refused (voteTime). We keep that time only in
//     a precommit for a block. TestARefusedBlockDatesNoVote, TestDecidesAndChainsTime.
//   - privValidator: It takes an error from the signer for harmless, and its own vote or proposal from a peer like any other.
//     TestSingleValidator.
//   - session.propose: It calls PrepareProposal or, with a valid block, only SignProposal.
//     TestTheValidBlockIsProposedAgainWithItsPolka, TestLockSurvivesTotalCrash.
//   - inbox.enqueuePolka: SetPeerMaj23 on a vote set makes an equivocator's second vote count.
//     TestCometBFTCountsASecondVoteUnderAClaim.
//   - inbox.enqueueValid: It takes the parts of a block that it waits for, without a proposal.
//     TestADecidedBlockIsTakenFromALaterPolka.
//   - key, stateStore: Votes.Reset and the saved state's LastValidators can give it our keys, and a key of an unknown type is
//     asked about each signature. TestCometBFTAsksOurKeysAndRunsWithoutPeers.
//   - emptySwitch: A reactor without peers empties its queue of statistics. The same test.
//   - standins.go: It calls only those methods of the stores and the application that our stand-ins have.
//     TestDecidesAndChainsTime.
//   - roster.stateAfter: Its state is a function of one certificate. TestLaggardJumps.
//   - session.ingest: IngestVerifiedBlock looks only at the number of a block's own precommits.
//     TestCometBFTEndsAHeightWithACertificate.
//   - session.accepts: A header may name any validator as its proposer, so we check that it names the round's.
//     TestACertificateNamesTheValidatorThatBuiltItsMegablock.
//   - session.seat: It saves each state before taking it up, so that is where we put the validators of the next heights.
//     TestTheStateMachineFollowsTheBook.
//   - roster.stateAfter: It reserves 3 kB of a block for each precommit, and panics if the block's limit is less.
//     TestTheLargestNetworksDecideAHeight.
//   - cometLogger: It reports a panic only by logging "CONSENSUS FAILURE". TestPanicEndsRun.
//   - roster.checkBlock: It panics on two blocks with one hash, and checkBlock knows all that the hash leaves out.
//     TestTwinBlocksStopNobody.

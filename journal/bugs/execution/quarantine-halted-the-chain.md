# Quarantine did not let the other applications go on

**How it showed.** With `quarantine` in the genesis and two of four copies wrong, no height committed in five minutes.

**Found by.** The review of b06c467, by its audit with real processes, and with tests of execution.

**Cause.** Only voters read the setting. Every proposer put the disputed work into its megablock, and the other half refused it. The test passed because it stalled the proposer's copy by hand.

**Fix.** Under quarantine a proposer takes only what a quorum has reported of a disputed application, and none of its legs. A repair restarts a copy, which withdraws its reports, and so the work is offered again.
The same holds for a [split](split-without-an-alarm.md), which halted a quarantined chain in the same way, but [only after a failed round](false-split.md). Legs are gone once a height commits without them, so a split on legs is remembered for 30 seconds, and then they are tried again.

**Tests.** `TestQuarantineKeepsTheOtherApplicationsGoing`, `TestAQuarantinedDisputeLetsAnotherApplicationSettle`, `TestQuarantineOutlastsASplitAndEndsWithTheRepair`.
`TestDisputeStopsTheChainUnlessQuarantined` no longer stalls the proposer under quarantine. It tries all four proposers, a restart that mends nothing, and a bundle after the repair.

**Cost.** The application's bundles wait or expire meanwhile. While a split on a bundle lasts, each height loses a round, and after 30 seconds the chain may stop again for five or more.

# A validator with later keys and no data exited if it started before its peers

**How it showed.** It exited with 1, and blamed the genesis.

**Found by.** A model-run test at 5083a1bd (leads-12).

**Cause.** The search for links took silence for a denial.

**Fix.** It logs that it waits, and gives up only 10 s after the first peer has answered or refused it. A start that lacks a link of its own history waits likewise.

**Cost.** A home with the wrong genesis waits, with a warning, for as long as no peer runs.

**Tests.** `TestAValidatorWithoutDataWaitsForItsPeersAndAsksWithItsWaitingKey`.

# Six faults that the fixes of history caused or left

**Found by.** A model-run test of those fixes on real processes, at 8f7aea84 (vault-1 to vault-6). No run lost a receipt.

| Find | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| vault-1 | An archive without a batch file said nothing of it. | The status left out damaged heights that every peer had declined. | It names them. `status --wait` still ends, since nothing more can come. | `TestTheStatusNamesDamagedHeightsThatNoPeerHas` |
| vault-2 | Following two errors' advice cost a late archive all past states. | The new refusal of an old `archive/` had no override. | Removing the one note passes both checks. | `TestAnArchiveThatIsOlderThanItsStateDoesNotOpen` |
| vault-3 | A former archive could not be one again. | The same refusal. | A run without the archive removes that note. | The same |
| vault-4 | A sole validator's `status --wait` never ended after its retention was raised. | It waited to hear a third of the others. | With no others, only what its followers may have is open. | `TestASoleValidatorWaitsForNoHistoryThatNobodyHas` |
| vault-5 | Upgraded validators pruned nothing beside a running plain follower of 5083a1bd. | That release says "no archive" once in a run. | None: it cannot be asked, and an archive of be37683 is just as silent. The alarm and the upgrade step say to restart it. | |
| vault-6 | Writing off an absent archive did not free a new one. | Validators spoke for it all the same. | They no longer do. A peer that is written off also counts again while it serves. | `TestAValidatorSpeaksForAnAbsentArchiveUntilThatIsWrittenOff` |

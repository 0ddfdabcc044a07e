# A validator without data could not start across its second change of keys

**How it showed.** It was down when its next keys took hold, and lost `data/`. Every start then exited.

**Found by.** Model-run tests at 5083a1bd (consensus-6, record-7).

**Cause.** The search for links before a start presented only the retired key.

**Fix.** It presents the waiting key too, as a running node does.

**Cost.** None.

**Tests.** `TestAValidatorWithoutDataWaitsForItsPeersAndAsksWithItsWaitingKey`.

# Damage to two files could hide a key's first signature

**How it showed.** With the newest file of the record damaged in both halves and the odometer deleted, the older record was believed, but only after the very first signature. The odometer catches every other case.

**Found by.** A model-run review of the known limits at 5083a1bd (K53).

**Cause.** A record that shows no use may be a copy, so it needs no odometer.

**Fix.** A record without any odometer is lost, used or not. We first saved the first signature twice, which `TestNeverSignsTwice` refused: it tears all the writes of one signature at once.

**Cost.** None.

**Tests.** `TestDamageToBothHalvesIsNoticedWithoutTheOdometer`.

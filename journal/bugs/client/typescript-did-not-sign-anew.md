# TypeScript did not sign anew after an expired receipt

Found by a model-run test at 5083a1bd (connectors-10).

`submit` returned `expired` where the command signed again, as the guide says both do.

**Cause.** It signed anew only after a lapse.

**Fix.** It does so after a refused or expired receipt too, up to 20 times within its timeout.

**Test.** `TestTypeScriptSignsAnewAfterAnExpiredReceipt`.

# Twelve bytes ended the documented kvstore on every validator

**How it showed.** `val=x!AAAA!1` passes kvstore's own screening, and panics in FinalizeBlock after every restart.

**Found by.** The review of b06c467, with a test of the documented kvstore.

**Cause.** The bug is kvstore's, but the guide gave settings that it called enough.

**Fix.** The genesis can list `refused_prefixes`, and the guide's lists `val=`. Validator updates are ignored anyway. The adapter cannot turn a crash into a rejection, since a crash may be one machine's alone.

**Tests.** `TestTheDocumentedKVStoreSurvivesAnyTransaction`, which now takes its settings from the guide, and `TestRefusedPrefixesAreScreenedOut`. **Cost:** one more setting.

# An ABCI application could not be restored before its first snapshot

**How it showed.** Once its peers had pruned, a validator with a new disk never got the application, though each of them had all its blocks.

**Found by.** The review of b06c467, with a test of the ABCI adapter.

**Cause.** An export needed a snapshot of the application's own, and an idle application may be years from its first.

**Fix.** Without one, an export starts from the genesis, which every copy can make, and whose hash the importer checks. Under `megablock conform` it does not, so that check still reaches a real snapshot.

**Tests.** `TestAnABCIApplicationComesBackBeforeItsFirstSnapshot`, `TestAnApplicationIsExportedBeforeItsFirstSnapshot`, `TestAnImportOfTheGenesisIsChecked`. **Cost:** such an import runs up to 4,096 blocks.

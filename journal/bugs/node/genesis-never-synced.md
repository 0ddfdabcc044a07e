# A power loss soon after init emptied the genesis

**How it showed.** A new network gave a receipt and lost power. `genesis.json`, `accounts.bin`, `config.toml` and `validator.json` were then empty, and the data was tied to a genesis that nobody had.
An empty `config.toml` passed for the defaults, which serve anyone.

**Found by.** The review of b06c467, by staging a power loss on a real file system.

**Cause.** The commands wrote with `os.WriteFile`, and nothing synced those files. A key was synced, but not the directories that led to it, and a failed write left an empty key file.

**Fix.** The commands write a draft, sync it, and only then give it its name (`wholefile`). Directories are synced as far up as they were made. A node syncs its home's files at each start, since they may have come by `cp`. An empty `config.toml` is an error.

**Tests.** `TestAReceiptSurvivesAPowerLossSoonAfterInit` and `TestWhatInitWritesSurvivesAPowerLoss`, which need root, `TestAFailedSaveLeavesNoFile`, `TestEveryDirectoryThatIsMadeSurvivesAPowerLoss` and `TestAnEmptyFileDoesNotPassForTheDefaults`.

**Cost.** Two syncs for each file that a command writes, and four at a start. A `config.toml` that has lost whole lines at its end is [another bug](cut-configuration-served-anyone.md).

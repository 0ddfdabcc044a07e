# An installed config of 10,000 levels kept every node from starting again

**Found by** a model-run test of bad input at 5083a1bd (door-1).

**Cause.** A start writes `genesis.NAME.json` for each added application. There the config lies three levels deeper than `install` had checked it, and Go's indenter refused it. At 9,990 levels the indentation made 200 MB.

**Fix.** A genesis with a config of over 64 levels is written without indentation, so the node starts. An application that cannot read the file is away. That includes those installed later, whose files hold the config too.

**Test.** `TestAFileCanHoldAnyConfigThatTheCouncilCanInstall`.

# A misspelt name left tables shared

outside-8, found by a model-run test of 4d36357a. `Exchange = []` under `[api.shared]` was taken without a word, and every member still read the pools.

Nothing compared the names with the network's. The report proposed to refuse the file. That fails at a start: a node with a new disk does not yet know the applications that the council has added, so it would refuse a sound file and never come back. A refused reload would also leave the tables open, and hold up any revocation in the same edit.

So the node fails closed. While the section names an application that is neither built in nor the network's, no defaults apply, and `status` names the word. It also names an unknown application in a member's scope. A list for an application that is yet to be installed costs the defaults until then.

A misspelt table gives too little, and is still not named.

Test: `TestAMisspeltApplicationLeavesNoTableShared`.

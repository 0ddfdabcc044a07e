# A node that lacked `rules_from` dissented falsely

**How it showed.** After an upgrade that changed results at a halt, a new or wiped node without that setting replayed an earlier height with the new program. It differed, raised the alarm, and stopped voting.

**Found by.** An earlier model-run reading. It was on the list of known bugs at 5083a1bd (K93).

**Cause.** Only the node's own program or `config.toml` could say where the rules began, and [a false dissent looks like a true one](../../decisions/upgrades.md).

**Fix.** Before a copy dissents over a height that it had missed, it asks the validators what their programs name. If over a third of the power name a later height, it goes on as if its own did: it imports a snapshot, or says which program it needs.
A follower takes any validator's word, since it may reach only one, and has no vote. What it imports is checked as ever. A validator's copy that differs on a current height dissents at once, as before.

**Cost.** One more call between nodes. A true dissent over an old height waits for the answers: up to 10 s once a quorum is connected, and until then. The copy stays behind meanwhile.
If too few validators' applications answer in those 10 s, or too few have the setting, the node dissents as before. `TestANodeThatLacksRulesFromWaitsForPeersWhoseApplicationsStartLate` is expected to fail. To wait without end would hide a true dissent beside validators of an earlier release, which never answer.

**A bug in the fix (caliper-2).** A model-run test of it at b5474325 had the later ABCI program commit a wrong block on an archive before it was excused. The earlier program inherited that block, differed, and was excused too.
So `status` asked for the earlier program for good, with no evidence to replay. Now no copy is excused whose `halt_height` lies below the validators' rules.
One that cannot undo work first runs the height anew, once, as `megablock replay` would. If it still differs, it dissents. That rebuilds its state, which on an archive may leave a `past.N`.
A model-run test of that saw 8 of 36 past reads `PRUNED` afterwards (vernier-1). No file is lost, and without the fix the archive was stuck, so the fix stays and the case is listed. The cure is to rebuild an archive from the genesis or a copy wherever its journal reaches one.

**A gap in the fix.** `TestABuiltInApplicationSkipsTheHeightsBeforeItsRules` failed once, with a dissent of that follower. A node that is only a few heights behind counts none as missed, so it did not ask.
A follower now always asks: `TestAFollowerThatIsNearTheTipAsksForRulesFromToo` failed without that. A validator must stop voting at once, so there the gap stays, and `TestAValidatorThatIsNearTheTipAsksForRulesFromToo` is expected to fail.

**Tests.** `TestACopyThatDiffersOnItsWayToTheUpgradesHaltRunsThatAnewOrDissents`, `TestANodeThatLacksRulesFromDoesNotDissentOnEarlierHeights`, `TestOneValidatorCannotExcuseAnothersDissent`, and the last follower of `TestABuiltInApplicationSkipsTheHeightsBeforeItsRules`.

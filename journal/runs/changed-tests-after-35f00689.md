# A second reading of the changed tests

A model that wrote none of the change read the tests that were changed from `35f00689` to `99a5c866`.

## Looser or wrong

### Bugs that left the list, and are not wholly mended

1. **Founders can still keep another's record from growing.** `TestFoundersCannotKeepOthersRecordsFromGrowingByAByte` grew a text. Its successor, `TestFoundersCannotKeepOthersNumbersFromGrowing`, demands `full` of that same call. Numbers, which the entry named, are mended, but only with `App.KitRules`. Not as strict, and a fix is not impossible. Restore the old test with its mark, and list texts and programs without `KitRules`.
2. **Lost moved data is called a limit.** Only pages that the kernel has dropped are one. A file system without extended attributes, and a plain `cp` into a used directory, are gaps of the fix. List those under "Data is lost", which is now empty, with a marked test. The test that the limit names stages no loss.
3. **A snapshot that outlasts a quarter of the peers' free space is called a limit.** The quarter is our choice, as 1 GiB was. Keep it as an open bug, or show why no design can do better.
4. **Proven reads with large records.** The log is still cut, now at an eighth of the free disk, and the promise of `history.reads` has no such exception. List the rest. `TestReadsReachAsFarBackWithLargeRecords` passes because its disk has room.
5. **TypeScript's `charge` still leaves out the row of a first reference or lock** before format 3, so on every real network. Its comment says so. The new case for a first reference checks only `price`, and the one for `charge` is skipped before format 3. List it with those that wait for that format.
6. **Streams still say `pruned` during a backfill,** by the author's own account, which this reading did not trace. The entry is gone, and promise 1 now says that such a node refuses. Mend it, or list it with a marked test.
7. **A void link that is kept is called a limit.** That is argued only where the true validators are no quorum under it. Two void amendments are not shown to be impossible, and a void first charter is only in the journal. List both as open.

### Fixes that made something else worse

8. **`TestAPastQuorumCannotForgeTheFateOfAReference` was changed after it failed.** In two of three cases the forger now hides its certificate. One that shows it makes the Go client's read undecided, where the client gave the true fate before. No answer is wrong, but the adversary was weakened to pass. Not justified: mend the client, or at least restore those cases with a mark and an entry.
9. **A reboot now halts the chain beside one of four that answers and does not vote.** It buys the end of a double signature, and the changelog says so. But the limit was widened by "or does not vote", and `TestARebootBesideAQuarterThatAnswersAndDoesNotVoteGivesTheCommand` demands the halt. The fake peer of `TestAnEarlierReleaseIsStillGreeted` had to begin voting for the same reason. The trade is sound, since that validator may be a liar who saw the votes. It is less progress than before, and must be reported so.
10. **The promise about time is narrower.** `rounds.md` said that *fast* clocks need over two thirds to move it, and now says *wrong* clocks. The changelog admits that fast and slow ones together suffice. The limit in the known issues still has the old claim. Mend it, or list it as open.
11. **`TestPeersHoldHeightsOnlyWithinBounds` lost its bound of ten minutes.** One faulty peer can now hold history beyond a retention by age, up to a quarter of the free space. Justified: the fix needs it, the changelog says so, and the new bound is tested from both sides.

### Looser, and justified

12. **`TestAKeyDoesNotSignAgainWhatItHasSignedOnASpareMachine`** has one liar in place of three. The rest is marked and listed. The changelog's "no longer signs twice after a fail-back" should name that exception.
13. **`TestALateRecoverySoonJoinsALoneOpeningInAFarRound`** has an easier scene, and its old one has the opposite verdict. The old script is indeed what one liar can send. But 64, 512 and 10 s are choices, so only some wait is a limit. `TestALoneFarOpeningIsNotBelievedBesideValidatorsThatRemember` checks only the status: it should check the record too.
14. **The simulation's `mayRecoverUnattended`** excuses every rebooted key, as the new rule needs. A record that is given up as lost still fails.
15. **The audit wants only one `adopt` under format 3,** where the genesis names the operators. It could demand a quorum. P95 still says "every validator adopts".
16. **`TestANodeHaltsBesideAnApplicationThatCanNeitherImportNorReplay`** has the harness's patience in place of 3 s, and awaits the final error. It should also check the exit and its status. It has done so since.
17. **`TestAClientThatHasSavedAVoidLinkFollowsTheTrueChain`** gives the true chain a later time, as a real one has, and gains three refusals and TypeScript. Its true amendment now changes only powers. Add one that changes keys. (It has one now: "another that changes a key".)
18. **`TestAThiefOfTheNodeKeyCannotNameTheOperator`, `TestACharterDoesNotRepeatTheOpeningBalances` and `TestFreeGrowthDoesNotOpenTheReserve`** pass unmarked, while their bugs are rightly listed and said to fail. The first two no longer stage today's format. Stage both, as `awaitsFormat3` does.

## As strict

- `TestAPeerThatLiedElsewhereIsAskedLastButNotNever`: the same assertion, in fake time with prompt fake peers. The old one was wrong whenever an honest peer was late.
- `TestRebootsAtTheLastHeightBeforeAMoveNeedNoOperator`: the old one never started the new machine.
- `TestAValidatorThatAnAbsentArchiveHasFilledGoesOnOnceThatReturns`: it waits for "prune or stop", but the harness fails on an exit with an error.
- `TestOneNodeCannotLeaveAnEntryOutOfAHistory` and `TestTrueRefusalsMakeNoLiars`: their retries are shorter, and their verdicts no weaker.
- The tests of memos, the signer's port, openness, agendas, the archive's lost state, late savers, the supply, escrow, and a repeated payment's status.
- The models of `trial` and the audit under rules 2, and the simulation's auditor.
- Those that only lost a mark, moved, or gained a field, a proof or a checksum. Every test that the known issues name exists.

`audit/PROMISES.md` is unchanged. The one changed sentence of `promises.md` is stronger.

## Not read

No test was run. Most new test files, most of the product's code, the Spin models, and a few lines of `e2e/doors/statement_test.go` were not read.

## Afterwards

What remains of the bugs in 1 to 8 and 10 was listed in the known issues. Nobody has read the changes to `TestANetworkIsOpenIfOverAThirdOfItsPowerIs` and `e2e/upgrade/amend_test.go` that came after `99a5c866`.

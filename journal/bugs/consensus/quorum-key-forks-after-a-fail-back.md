# A key that is a quorum by itself forked the chain after a fail-back

**Found by** a model that tested fail-backs with real processes, and had not written the code.

**How it showed.** A validator with 80 of 101 moved to a spare, and a payment got its receipt. The first machine then started beside one wiped peer, while the other two were away.
It decided the spare's heights anew, and the same reference paid again with a verified receipt. With 90 of 101 it did so alone after 15 s, if one of `signer/stints.*` was missing.

**Cause.** Such a key waited for over half of the power that it had ever met. A wiped peer's answer counted, although it knew nothing. And the list of those it had met was in the file that was lost.
By reading, the last height of an era was a third way round the wait, since a key may vote there before it is current.

**Fix.** The list is gone. A key that has ever signed waits for over half of all its peers' power, counts no answer without a record, and does so at an era's last height too. An operator's recovery hears all that are not gone, and so needs no such wait.

That was not enough. The same tester then rolled the large peer back to an image and rebooted it. Its record looked whole, and the chain forked within 7 s.
All three holes had one form: the key listed the ways in which a peer can forget, and missed one. It now counts toward the half only a peer that proves with its memo that it has forgotten nothing. Otherwise it must hear every peer, and one with a record.
At first over half had to have their records then too. That halted five of some 3,700 simulated histories, although the one peer that remembered had answered.

The new rule also overlooked the answers that come while the node is still opening, which the old one had counted. A key whose only peer answered then and went down waited for ever, as `TestAValidatorHearsItsWitnessWhileHistoryWaitsForTheDisk` showed.
Such an answer shows stints and statements like any other, so it counts toward hearing every peer, and says whether that peer has its record. It does not count toward the half with memos.

To wait for every peer always would be the strongest rule that any program can have, and would also cover liars with half of the peers' power. But the smallest validator could then halt the chain at each restart of the large one, and all peers together may lie anyway, since they hold under a third.

**Cost.** A power loss of all needs the operator of such a validator if any peer stays off. So does a restart before half of its peers' power has ever started.

**Test.** `TestAKeyThatIsAQuorumByItselfTakesNoLossOfMemoryForAnAnswer` signed 56 to 63 positions twice in each of its first four cases. No test has the last height of an era.

## Several keys

**This is mended only while one of the rest can be reached.** Another tester moved two validators with 35 of 101 each to spares, ran 100 heights, and started both first machines. They vouched for each other by their memos, and certified a second root within a second, although the other 31 were only paused for half of that.
We first listed it as a limit, since those machines see just what they would after a restart beside an absent 31, which must go on. But that shows only that a wait must end, and not that there can be none.

**Cause.** A spare is noticed because its quorum shares a validator with that of the machine which comes back. Here the shared validator had come back from a spare itself.

**Fix.** An answer says whether its validator is starting too. If so it counts only once all have answered, or 15 s after a quorum has, or after 1 s if the ports of all the silent are closed.
The rule is in the one function that says who has vouched, so it also holds for the half that a quorum key awaits. It does not replace that key's own rule, which no timer ends.

| Also considered | Why not |
|---|---|
| Always wait for all, up to a bound | It needs no new field, but one restart beside a dead validator would halt the chain for that long. |
| Wait unless peers with over a third have kept running | On paper. A liar and a laggard could make up that third, and a large validator would wait when it restarts alone. |
| 15 s for every absent validator | It was built first, and failed three tests that restart a quorum beside a stopped validator. In one the quorum restarts every 5 s, and never committed. |
| One bound that is short enough for those tests | It would be under 2 s, which a running peer on a slow link misses. |

**Cost.** A launch, a rolling restart beside a dead validator and a restart of all still vote within 250 ms of fake time. A quorum that restarts beside a stopped node waits 1 s.
Beside a silent machine it waits 15 s, so it commits nothing while it keeps restarting faster than that. A proxy that accepts connections for a stopped node makes that look silent.

**What remains.** The fork still comes if each of the rest is stopped, silent for 15 s, lying or forgetful. A firewall that rejects connections both ways makes a running validator look stopped.
First machines that have never signed do not wait, or every launch beside an absent validator would. No model has this rule.

**Test.** `TestValidatorsThatFailBackTogetherWaitForTheRest` fails in all four cases without the rule, and `TestOnlyARestartOfSeveralBesideAnAbsentValidatorWaits` checks the cost.
With real processes nothing was signed twice when the rest were paused for 0.5 s or for 10 s. With the rest stopped, the chain still forked.

**A second reader's finds,** by reading only. A key with over two thirds begins its wait at its own start, and remembers that its peers were stopped. So at powers of 70, 20 and 10, the first can fork as soon as a failed-back second starts, although the third answers a moment later.
At 35, 35 and 30, one first machine that has never signed ends the wait of both.
The three restart tests kept their limits, but their rig now shows a stopped seat as a closed port, so they no longer demand progress beside a silent machine.

### Those holes, and a third

Tests showed both, and they are closed.

- **Each peer's wait begins with its own first answer.** One wait from the first answer of anybody that is starting would not do, since a liar or a wiped peer could use it up.
- **A machine that has never signed says that it is starting too,** and that it has never signed. Only two of those count each other at once, so a launch still waits for nothing.
- **The ports must stay closed for the whole second.** The new test found this one. A silent machine that comes back has a closed port until its node listens, and one tick of that ended the wait.

`TestTheWaitForTheRestBeginsWithTheAnswerOfOneThatIsStarting` fails in all three cases without the mends, and in two with only the first. `TestValidatorsThatFailBackTogetherWaitForTheRest` fails in its two new cases.

### The rest had moved

A model-run test then forked the chain in three runs of three, although the rest ran throughout. They had moved to other ports while the spares ran. The first machines found the old ports closed, and signed after 1.7 s.
The rest had dialled them in time, but only a node's own dial counted, and only an answer could show a spare.

A peer that has been heard within a second is now not stopped. And in each second of a halt a validator pushes to every peer that peer's latest vote, which a node checks only while it is starting.
To wait for as long as a peer keeps asking would have let one liar halt the chain. A certificate would need the charters that the first machine lacks, and a stint would only make its start a reboot, which five sixths survive alone.

At first that vote went with each ask. The script passed, and forked again in three runs of three once the first machines started 8 s after the spares had stopped. A peer that cannot dial sends nothing, so it seems down, and is not asked.
Asking those too passed its test and still forked on real processes: the mesh refuses such a call, which the test's network did not. Only a push gets through.
With that, the tester's script signed nothing twice in six runs of six, with gaps of up to 20 s and with a reboot.

`TestAValidatorThatCannotBeGreetedStillStopsAJointFailBack` and `TestAPeerThatHasMovedAndDialsIsNotStopped` fail without the two changes.
A peer that has both moved and changed its keys is refused, and so still looks stopped.

### A recovery waited for those that were named as gone

Seeds 352 and 725007735 failed for want of progress. In both the operator had just run `recover-signer --gone`, and the key then waited another 15 s for the validators that it named.
They now count as stopped in that run, so it waits 1 s. Both seeds pass with that, and `TestARecoveryWaitsForASilentValidatorThatIsNamedAsGoneAsForAStoppedOne` fails without it.

### Trying to end it outright

Two stricter rules were built. Each is a change of one line, and was run against the engine's tests.

| Rule | What it ends | What it breaks |
|---|---|---|
| No timer: `isPremature` holds until every validator has answered. | The fork, unless all the rest lie or forget, or no answer says that it is starting. | A quorum that restarts beside a dead validator never commits again. Of nine tests of restarts that were run, four failed or hung, among them `TestAQuorumThatKeepsRestartingCommitsWhileAnotherValidatorIsDown`, and `TestABlackoutEndsByItselfOnceFiveSixthsAreBack`. |
| A launch waits too. | No fork. First machines that have never signed would need the rest to be stopped or silent, where they now need them only to be late. | Each launch beside an absent validator takes 1 s or 15 s more. Of 275 quick tests only the one that checks that failed. The simulation and real processes were not run. |

The first gives up two promises: that a connected quorum commits, and that a power loss of all needs no operator if one machine stays off. The second only narrows the case of a quorum of homes that were prepared and never started, and does nothing for such a key that is a quorum by itself. Neither was adopted.

**No rule can keep those promises and end the fork.** Stop a quorum, and leave the rest stopped. In one world nothing else happens. In the other, spares run with the rest in between, and then stop.
The first machines have the same disks, memory and clocks in both, and get the same messages. They must commit in the first world, so they do in the second, where the height has been decided.
A lease does not help: the memo could show that a machine was down too briefly for any spare to sign, but a long stop and a reboot would still look the same.
The argument also holds for one first machine that is a quorum with liars. That gets no wait at all, since liars do not say that they are starting.

So this is a rollback of over two thirds of the power by other means, and beyond [the half that a rollback may reach](../../decisions/rolled-back-disk.md). Only something that moves with the key can end it: a remote signer, or an operator who removes `signer/`.

# Tests that fail by chance, and rules that no test holds

`.ci/run` runs once, so a test that fails one time in fifty stops a release. We ran the packages again and again, with and
without the race detector, on 18 cores at a load of 50 to 110, and read the newer tests for assertions on the clock.

| What failed, or nearly | Cause | Now |
|---|---|---|
| A start of `trial`, on a port in use | Not seen again, so this is inferred. That machine's kernel gave outgoing connections ports from 16,384 up, which overlaps our range, and our UDP socket kept only other networks off a port. | A TCP socket stays bound to the port and never listens. Linux then gives it only to a listener that names it. |
| `TestMoreReadsAtOnceThanAConnectionCarries`, about one time in 70 on starved cores | The client's. A new connection takes 100 calls until the node's settings have come, so a burst used up all eight, and an honest node was avoided for 10 s. | At most 600 reads are under way at one node. |
| `TestTheApplicationGuide` | `megablock conform`'s. If the temporary directory had a long path, nothing made the directory for its PID files. | It is made. |
| Two tests of imports, under the race detector | Signing 10,000 heights used up their two minutes before they began. | The two minutes count from the end of that. |
| Two tests of the lanes' lock | They allowed 50 ms by the clock. Neither was seen to fail. | One counts batches, and one takes its thread's time. |
| `TestReadingASmallMegablockTakesLittleMemory` wrote 4 GB, and took 230 s of the 240 that any wait has | The lanes'. They logged a repeated cut of 33 MB again at every height. | It writes 0.7 GB, and under the race detector each cut has a patience of its own. |
| `TestWithheldLaneIsFetchedInOneRoundAndThenBetweenRounds`, when we made each sync take 3 s. It was not seen to fail otherwise | The complaint that it waits for ends after 5 s. | The lanes' tests keep their logs in memory. |
| `TestWithheldBatchesAreFetchedBetweenRounds` had 9 or 10 waits in 4 runs of 247, where 8 are certain and 11 fail | The lanes', in the one run that was traced. A prefetch that could ask nobody kept its claim. | It gives the claim up. Then it was 1 of 362, too few to tell apart. Peers are asked by chance, so a failure is still possible, if two voters are unlucky at once. |

Four of the eight were faults of the product, which a longer limit would have hidden.

For the ports we also weighed handing each node its listener as a descriptor. That leaves no gap on any system, but the tests would no longer start
nodes as operators do. For the client we weighed trying a call again when it meets the cap. That needs a transport of our own which keeps the request's body open.

## Taking out each rule

A rule about timing or blame should exist only with a test that fails without it. We took out 168 such rules, one at a time, and ran
those tests of the rule's own package that take under 4 s. The list was made by reading the code, so it is not complete.

| | Rules | No test failed |
|---|---|---|
| Client | 51 | 16 |
| Catch-up | 44 | 27 |
| Execution and the scheduler | 34 | 6 |
| The API's door | 19 | 11 |
| Mesh and blame | 14 | 7 |
| `fair` | 6 | 0 |

Slower tests caught two of those 67, and the other 65 got a test, each of which we saw fail without its rule. None was deleted.
Most of the new tests show that a rule does what it says, and not that a network is faster for it. In catch-up above all, a whole siege
passes without any one of several rules for choosing peers, so some may be worth less than their lines.

## Two traitors that were starved

`TestATraitorsRequestsCannotKeepARealNodeFromCatchingUp` and `TestOneTraitorCannotHaltRealNodesWithDataThatIsSlowToFetch` once failed together under the race detector, both before their attacks had begun.
Each runs its traitor's node in the test's process. The honest nodes went on committing, and the traitor never got its large cut proposed. Seven networks had just been allowed at once in place of four, and a sweep of the simulation took every core.
We take starvation for the cause, but the traitors' nodes keep no log that could prove it. Under the race detector each of the two now has a process of its own, after the other tests. Their limits and workloads are unchanged.

The hoarder had a second weakness: it chose one height for its trap, and never another. Under the race detector on crowded cores its block was 0.2 to 0.3 s late. When we held it up for 4 s, the others decided the height without it,
and the test gave up waiting for the trap, as it had that time. It now tries again at a later turn, and passes with that delay. A block that is only a little late still springs the trap without a polka, so it is the engine's test, in fake time, that is sure to stage the attack.

## A forger that saw its own forgery

The tests of extreme messages waited for their faulty validator to vote before they began, and about one start in ten waited in vain. That validator signs votes for extreme heights in its answers to greetings.
A peer showed one back to its node, which rightly took its record for an old one, and abstained through height 2^63 - 2. The tests now accept that of the faulty validator alone. Its forgeries go on, and all that is demanded of the others is unchanged.

## A genesis that was edited under a running chain

`TestAValidatorThatReadsNothingCannotKeepAClientFromClosing` failed once under the race detector. It wrote its liar's address into the genesis that the test's chain was reading to sign heights.
The client now gets a copy with that address. The test's timing and limits are unchanged, and no other test of the client edits the genesis after its chain has begun.

## What is left

Some tests with real processes allow a recovery 20 to 90 s by the clock. Of those that log their time, the least margin that we saw was a factor of three, under the race detector.
The tests that write gigabytes take turns, and the largest needs 4.7 GB.

## An attack that could not be staged

`TestReadingASmallMegablockTakesLittleMemory` failed before its checks: after 40 cuts, its 25 tiny bundles had not piled up.
It was written for a traitor that proposes every fourth height. With terms, a busy machine gave it one height in 28.
A probe showed honest proposers running three links of its chain a height, which reaches the first tiny bundle after about 330 heights. The window had 480, and 25 cuts needed 700. The failure did not recur under the probe, so this cause is inferred.
Making the chain and the window four times as long only moved the odds, and raised the peak that the bounds start from by about 100 MB.

Now there is no chain. One honest validator stays away, so the traitor's vote is needed, and it votes only at its own turns. Each of 26 heights is then its own.
The test no longer shows that a traitor can stage this without a veto. It does check that exactly 25 full cuts came first, and it resets the peak before the request. The patience and both bounds are the same.

| On a busy machine | Staging | The bounds start from |
|---|---|---|
| The first chain, one run | 78 s | 641 and 690 MB |
| The veto, on three cores: four of eight runs, all of which passed | 9 to 12 s | 576 to 677 MB |
| The veto, on one core, three runs | 22 to 26 s | 575 to 644 MB |

A planted bug that keeps each earlier cut fails both checks, with 1,665 and 1,630 MB.

## A page that asked once

`TestThePageTellsTheTruthAboutAnABCIApplication` once waited four minutes in vain, and the nodes' logs pushed its message out of the excerpt that we had. `digest` now prints those logs first.
Its steps in a loop on four busy cores stuck once in 320 rounds, at a step that fits the time of the first failure. It took two faults.

- **The test's proxy cut off a reply.** Go's HTTP/1 server closes a request's body when a large reply begins. If `ReverseProxy` has yet to read that body's end, it drops its connection to the node.
  That hit 20 of 50,000 replies of 20 KB, and none once the proxy read each request whole first.
- **The page asked once.** Without the schema it showed "no such key" in place of the tables' names, for good. Any refusal by a busy node, or a verification that took over 6 s, froze a view in the same way.
  A view is now drawn again after such a failure, at doubling intervals. Repeating each request instead would have hidden the failure from the reader meanwhile.

By reading we found two more races, neither of them seen: the test asked a node that might be behind the one that gave the receipt, and another expected amounts in words before the node had the schemas. Both now wait for that.

## A dropped connection, one sample, and a slow signer

**`TestRepliesCountWhileTheyGrow`** failed 8 runs of 10 with four copies on one core. The node closes a connection whose reset has not gone out within a second, and a starved node misses that second by itself.
The test then waited for answers on a dead connection. It now sends the lost calls again on a new one, and passed 20 of 20 in the same setting, without the race detector. `TestMegablocksAreEncodedInTurn` shares that wait.
At first we demanded an answer on every connection, which failed one starved run of six under the detector. Now the old minute between answers spans the connections.
A planted node that counts no growing reply passed it too, three times on one core, since a slow node refuses most of a flood. `TestAReplyCountsEvenIfItIsNeverWritten` catches that node with one call.

**`TestHoldingsOfFullLanesCostACutLittle`** timed one cut, perhaps amid a collection of its set-up's garbage. It now collects first, and takes the median of five pools: 13 to 14 ms of the 50 allowed. A core that is four times slower would still fail it.

**`TestADiskThatHistoryHasFilledIsMendedByALowerRetention`** had its data in memory, but its signer's record on the machine's disk, which so set the pace of its heights. The record is now in memory too.
With 2 s added to each sync of a record on the disk, the old test had not ended after 15 minutes, and the new one passed in 48 s.

The mends of the two floods and of the cut [were taken back](../runs/changed-tests.md#three-looser-tests-were-put-back), since they were looser.

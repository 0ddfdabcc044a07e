# Floods of bundles from fresh keys made honest ones expire, or be refused

**How it showed.** In the scheduler's model, a chain with 700 new links a height made the heavier bundles of its applications expire. One with 100 costlier links had the door turn away two in three.
A flood of 8,000 a height over 4,083 sets of applications filled the room for waiting bundles, and the oldest were refused after they had been ordered. None gave a wrong answer.

**Found by.** The review of b06c467, which staged on the real scheduler two attacks that the documents had admitted; the record does not say who found the later faults.

**Cause.** The lines closed after a few windows of links, the same at every height, so what stood behind those was never tried. If the wasted turns used up the pace, a line that had had none made the height full.
The door had gates only for sets, and the flood was too thin in each.

**Fix.** Keys cannot be told apart, but two things about a bundle can. A link's guess keeps changing, so a sieve now gives each bundle of the newest cut one turn, and those that are no links settle. Only a sieve that cannot finish makes such a height full.
And a bundle's weight is plain, so each application's door turns away the heaviest first once four heights' worth wait in many sets. [scheduling.md](../../../docs/design/scheduling.md) has the rules. No result depends on them.

**Tests.** `TestAChainFromFreshKeysStarvesNoHonestBundle`, `TestABundleThatItsProposerLeftIsStillSiftedFromAChain`, `TestAShortChainOfCostlyLinksDoesNotNarrowTheDoor`, `TestAFloodOverThousandsOfSetsHasNoHonestBundleRefused`,
`TestWhatTheDoorAdmitsBesideAFloodSettlesAndOthersAreSpared`, `TestOnlyACrowdThatLacksTimeNarrowsTheDoorOfAnApplication`, `TestBundlesThatWaitForAnApplicationNarrowNoOthersDoor`. The sieges are not built under the race detector.

**Cost.** Beside a chain the passes take longer, up to the pace. During a flood over many sets, bundles that are heavier than the flood's are turned away with it, but for one in a thousand.

**Tried in vain.** Sifting older cuts only in time that no line wants: wasted turns leave none. Giving them the whole pace changed nothing either.

**What cannot be mended.** Let a flood copy the applications, lengths and calls of honest bundles, with a key for each. Swapping an honest bundle with one of the flood then changes nothing that a node sees, so any rule admits both in the same share.
Let their calls differ only in what they cost to run. The node cannot read calls, so it admits a burst before it knows. 3,000 bundles of 40 ms are two minutes' work, so in the half minute that a bundle lives any order reaches a quarter of them,
and of the honest ones among them. `TestABurstOfCostlyBundlesFromFreshKeysMakesNoOtherExpire` is expected to fail, with 14 of 50. The cure is a cost that keys cannot multiply.

**What is still open.** A gate serves all the light payers of one set of applications, and admits the same share of each whatever its bundles weigh. So a chain from 80 keys, each of which sends one link of 16 legs a height,
has the door refuse 38 of another key's 50 bundles of two legs for that set. Those that it admits all apply, and the same load refuses none if it is no chain. A real validator [did likewise](../../../docs/design/security.md#what-is-not-defended).
`TestAChainFromManyKeysHasNoLighterBundleRefused` is expected to fail. The argument above does not cover this, since the weights differ. A refused bundle can be sent again.

**Two fixes of that were built, and both were worse.** The figures are from the scheduler's model.

- *A gate for each weight* spared every lighter bundle. But a flood of every weight then had fifteen allowances. With 60 bundles a height whose legs took 5 ms, 16,000 waited where 200 had, and 45 of 50 honest bundles were admitted only to expire.
- *A narrowed gate that spares what is at most half as heavy as its flood* passed the test. But a flood that watches the door can then send bursts at a spared weight. With legs of 40 ms the door admitted 22 of 600 honest bundles where it had admitted 115,
  and with legs of 2 ms an honest one waited up to 240 heights where it had waited 16.

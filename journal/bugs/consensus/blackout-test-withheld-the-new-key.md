# A test of a blackout never gave a validator its new key

**Found by** the gate, in which `TestABlackoutAtTheLastHeightOfAKeyThatIsReplacedInPlaceNeedsNoOperator` failed once. A model traced it.

**How it showed.** The chain stood at the first height of the new keys. The test printed the reason of validator 0, which was voting and had none. It failed once in some 400 repeats on a busy machine.

**Cause.** The test was wrong. All four reboot at an era's last height, and three can decide it before the fourth has ended its recovery. That one recovers again at the next height, where it needs the votes of five sixths.
The test announced a waiting key but never put it in place, so a quarter of the power never voted there. A node reopens its engine with that key as soon as the height is decided.

**Wrong guess.** The engine's changes since 4d36357a were suspected. With one recovery held back, the old test fails every time at that release too.

**Fix.** The test reopens the engine as a node does, within the same 15 s. It now also demands that all four vote in the new era, and that no key signs twice. The product is unchanged.

**Test.** The same one. Two new cases hold back a recovery on purpose: another validator's, and that of the one whose key is replaced.

# A height commits although an honest minority has another result

**How it shows.** One validator of four computes another result. The height commits with the result of the other three, and the one raises an alarm and stops voting. Read to the letter, promise 4 says that the height does not commit.

**Found by.** The review of b06c467, by its audit with real processes; the README had already said that such a height commits.

**No fix is possible.** The others receive the same messages from an honest dissenter as from a liar that claims another result, and none from a slow dissenter as from a validator that has crashed.
A rule that stopped the height for the one would stop it for the other, so any one validator could halt the chain at will. The minority's result never commits, and is never served.

**Test.** `TestOneHonestValidatorThatDiffersStopsTheHeight` is expected to fail. `TestMinorityThatDiffersStopsUntilMended` shows what holds instead.

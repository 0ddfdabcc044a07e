# A receipt was missing after an application's outage

**Open, and the cause is not known.** At a71af516, `TestAnOutageOfOneApplicationCostsNoReceiptWithinTheRetention` failed in one run of the gate. It had passed in the two before, and passed once afterwards.

The transaction that had waited through the outage was seen to be final. Thirteen seconds later none of the four validators gave its receipt, although they kept the heights from 2,090 or lower, and the application had come back at about 2,140.
In that run one copy returned a second before the others, and those three leapt to its height, 2,139. In a run that passed, the transaction settled 26 heights after the repair.

The test takes an error of the lookup for a missing receipt, and does not print the fate. So we cannot say whether the receipt was pruned too early or the lookups failed. The next step is to print both, and to stage the early copy.

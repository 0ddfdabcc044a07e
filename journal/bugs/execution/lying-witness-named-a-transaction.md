# One liar could have a dissent's alarm name the wrong transaction

**Found by.** It was among the known issues, which do not say who found it.

**How it showed.** The alarm and its evidence named a transaction on which all validators agree.

**Cause.** A dissenter took the fingerprints of the first witness that answered.

**Fix.** It asks all validators that reported the other result, at once. Against a quorum it names a transaction only on the word of over a third of the power. In a dispute or a split there may be no such third, so it takes the word with the most power.

**Cost.** A dissenter asks more peers. If under a third answer within a second, its alarm names no transaction.

**Test.** `TestOneLyingWitnessCannotHaveAnAlarmNameAnotherTransaction`, which was marked as failing.

# A dissenter's alarm, and its return to voting, waited a second for every segment of the height

**How it showed.** Seed 9615272 of the simulation failed at 081ff3f with "return: node3 does not vote". An application had been slow everywhere, and then one height settled 40 of its segments.
One validator's copy got that height wrong, so the validator rightly stopped voting. But it logged no alarm and saved no evidence, and 30 s after its copy had been mended and restarted it had not noticed.
A dump of the goroutines showed its driver still in the search for the first transaction that differs. Catching up had no part in it, and no answer was wrong.

**Found by.** A sweep of the simulation (seed 9615272); the record does not say who found the faulty witness's part.

**Cause.** That search had a second for each step, to hear a report on it and ask the reporter. After a step with a wrong root, no other validator has the same input, so no report can come.
Unless the first such step yielded a transaction, each later one took its whole second. The alarm comes after the search, and the driver looks for a restart only after the alarm.

**Fix.** The search has one second for reports and two in all, whatever the number of steps. Reports that have already come still count after the first second. The alarms of disputes and splits use the same search.

**Test.** `TestALongBacklogDelaysNeitherADissentsAlarmNorItsEnd`. Any change shifts the seed's schedule, so it was also replayed at 081ff3f with the fix in force from that height on.
It was the same until the search began. The alarm came a second later, the validator voted again as soon as its copy was mended, and the seed passed.

**Mended since.** One faulty validator could use up both seconds, by contradicting an earlier step that the dissenter had got right and then not answering. As the first witness of the right step it had always been able to.
The search now passes over a step on which a quorum shares this node's result, and gives each witness one second (`TestOneFaultyWitnessCannotHideTheTransactionThatDiffers`). A witness that answers with lies can still have the wrong transaction named, which is why that is only a lead. That is by design: the documents promise the alarm and the evidence, neither of which rests on a witness.

**Cost.** If peers take over a second each, or two in all, to answer, the alarm names no transaction, where a later step might have given one. The evidence has every step as before. No format changes.

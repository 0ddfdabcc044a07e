# The command took every singles_only application for an ABCI one, and conform began below its rules

**How it showed.** `tx desk payroll 3 1` failed with `"payroll" cannot name a method`. `conform` failed a sound program that had `--rules-from 100`.

**Found by.** A model-run test of applications at 5083a1bd (apps-8 and apps-11).

**Cause.** The command went by `singles_only`, and every check began at height 1.

**Fix.** `tx`, `query` and `conform` write calls for an application that has a schema. A leg in one word or argument is ambiguous, and stays raw bytes unless a charter has that schema. `conform` takes a new copy over the heights below its rules, and counts from there.

**Tests.** `TestTheCommandCallsASinglesOnlyApplicationThatHasASchema`, `TestConformPassesAProgramWhoseRulesBeginLate`, `TestConformPassesASinglesOnlyProgramOnTheKitWhoseRulesBeginLate`.

**A second find** (quay-7, by a model-run test at 720fe602). The command looked only at the charters that its home had saved. So `query ledger supply` proved another key absent, and `tx` signed raw text. It now proves the newest charter first, which costs a call for each command to an ABCI application. `block` and `history` also look for an application that they do not know before they show its legs.

# Due work stopped in four ways, and nothing said so

**Found by** a model-run test of applications at 5083a1bd (apps-1, apps-3, apps-4 and apps-8).

| Find | How it showed | Cause | Now |
|---|---|---|---|
| apps-8 | A `singles_only` application never got `due`. | The keeper took that for ABCI. | Mended: it goes by the schema. `TestAnApplicationWithoutBundlesGetsItsDueWork` |
| apps-3 | After a rotation no `due` was ordered. | The new node key has no row, and the keeper dropped the refusal. | The keeper logs work that makes no steps, with the refusal: `TestWorkThatMakesNoStepsIsLoggedWithItsRefusal`. The row is a result of ordering, and needs the next format. |
| apps-1 | With `free_growth 16`, every `due` was `full`. | The agenda takes steps by the meter alone, and the whole leg is then undone. | Mended from `KitRules` on: steps need no bought growth. `TestDueWorkMakesStepsWhereRoomHasAPrice` |
| apps-4 | With a task of 82 KB, every `due` was `meter`. | The agenda does not count its own reads and writes of the task. | Mended from `KitRules` on: a step reads its task once, and begins only with enough left to store the largest. `TestALargeTaskMakesSteps` |

**What was tried.** The keeper was made to buy room, doubling it at each stall. That was dropped before it ran, since node keys are founded without credit, and only credit buys room.

An agenda that stops earlier mends both, but it changes the results of every application that is rebuilt, so that its history would not replay. So an application [says from which of its rules that holds](../../decisions/kit-rules.md): `TestDueWorkKeepsItsResultsUnderEarlierRules`.
An argument of `due` that bounds the steps has the same fault: old programs reject that call, and rebuilt ones would apply it.

To stop a leg before it passes its allowance does not mend apps-1, since one step alone may add more than is free. The leg that adds a task can pay for its room instead, by `Leg.Prepay`. The state's limit still binds the steps.

On a network with a genesis of format 3 every program has that behaviour, since no earlier kit runs there: `TestDueWorkOfAProgramWithoutKitRulesMakesStepsOnANewNetwork`. An old network's program without `App.KitRules` still stops: `TestDueWorkOfAProgramWithoutKitRulesMakesStepsUnderItsNextRulesOnAnOldNetwork` is expected to fail.

**Cost.** A leg now uses about 60% of its meter for steps, where it used 80%.

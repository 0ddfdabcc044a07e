# Due work stopped in four ways, and nothing said so

**Found by** a model-run test of applications at 5083a1bd (apps-1, apps-3, apps-4 and apps-8).

| Find | How it showed | Cause | Now |
|---|---|---|---|
| apps-8 | A `singles_only` application never got `due`. | The keeper took that for ABCI. | Mended: it goes by the schema. `TestAnApplicationWithoutBundlesGetsItsDueWork` |
| apps-3 | After a rotation no `due` was ordered. | The new node key has no row, and the keeper dropped the refusal. | The keeper logs work that makes no steps, with the refusal: `TestWorkThatMakesNoStepsIsLoggedWithItsRefusal`. The row is a result of ordering, and needs the next format. |
| apps-1 | With `free_growth 16`, every `due` was `full`. | The agenda takes steps by the meter alone, and the whole leg is then undone. | Open: `TestDueWorkMakesStepsWhereRoomHasAPrice` |
| apps-4 | With a task of 82 KB, every `due` was `meter`. | The agenda does not count its own reads and writes of the task. | Open: `TestALargeTaskMakesSteps` |

**What was tried.** The keeper was made to buy room, doubling it at each stall. That was dropped before it ran, since node keys are founded without credit, and only credit buys room.

An agenda that stops earlier would mend both open bugs, but it changes the results of every application that is rebuilt, so that its history would not replay. It needs a way for an application to say from which of its rules the kit's new behaviour holds.
An argument of `due` that bounds the steps has the same fault: old programs reject that call, and rebuilt ones would apply it.

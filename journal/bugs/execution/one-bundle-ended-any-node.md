# One unsigned bundle ended any node

**Found by** a model-run test of execution at 5083a1bd (execution-1).

**How it showed.** A bundle of 204 bytes on `SubmitStream` made a validator or follower exit with a nil dereference. It needed no account and no signature, only two faults at once:
one that the door lets through so that it gets a receipt, such as too much growth, and one for which its legs cannot be routed, such as a misspelt application.

**Cause.** `State.Admit` stops at the first fault, and says "admit". The executor took that to mean that the legs can be routed, made the bundle again, and ignored that this failed.
No test took two faults through the real door: the API's rig has an executor of its own.

**Fix.** `State.Admit` returns the bundle that it has made, and the door is asked only if there is one. As a second guard, a panic while a submission is parsed or checked refuses that group as `INTERNAL`,
which is logged and counted. The call then ends as usual, and so gives back its place at the door. Those checks change no shared state. Neither change costs speed or availability.

**Tests.** `TestTheDoorAnswersEveryPairOfFaults` takes every pair of 22 oddities through a dry run, the door, ordering and a vote, and panics without the fix. `FuzzAdmission` combines more of them, and changes a byte.
`TestAPanicInTheCheckOfASubmissionRefusesOnlyThat` tests the guard.
`TestNoSenderStopsTheChain` sends every pair to four real validators beside the traffic of `workloads/smoke.json`.

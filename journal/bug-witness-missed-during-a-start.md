# A validator waited 15 s for witnesses that had been up while it opened its data

**How it showed.** In the phase `relay` of `workloads/audit/returns.json` a third is started, and another loses power 1.5 s later. The chain stood still for 21 s, against a limit of 15, although a quorum ran for most of it.
It came with [the wait for witnesses](bug-rolled-back-disk.md).

**Cause.** A validator greeted the others only once all of it was open. These are the seconds from the start of the process, for that third, with all ten validators and the load on six cores:

| The engine is open | The batch log | History | The executor, and the mesh runs | The others have answered |
|---|---|---|---|---|
| 0.15 to 0.19 | 0.16 to 0.92 | 0.93 to 1.17 | 1.50 to 1.67 | 1.74 to 2.05 |

So it missed the third that went down at 1.5 s, and waited for it until its own witnesses were gone in turn. Neither the pause between dials nor a forgotten answer had a part in it.

**Fix.** As soon as the engine is open it greets each other validator once, over a connection made for that call (`Engine.GreetEarly`, `Mesh.CallEarly`). The same answers came after 0.15 to 0.59 s.
The guard is as it was:

- A node still **answers** only when it is open, since history may hold a newer certificate than the engine. So an early answer is as complete as any other.
- The replies are put aside until the engine runs, and has history's certificate. They are then checked and passed on like a reply that was slow on its way.
- Such a reply counts only toward "every other validator has answered". It does not vouch, for a start can take minutes. It does not begin the 15 s, bound a height, or count in a recovery. Everybody is greeted again over the mesh.

**Tests.** `TestAWitnessThatGoesDownDuringAStartIsNotWaitedFor` and `TestAValidatorHearsItsWitnessWhileHistoryWaitsForTheDisk` fail without it.
The guard has `TestAnEarlyAnswerShowsThatADiskWasRolledBack`, `TestEarlyAnswersDoNotShortenTheWaitForTheLastWitness`, `TestEarlyAnswersDoNotMakeAValidatorCurrent` and `TestAnEarlyReplyThatIsNoAnswerIsNoWitness`.
The simulation does not greet early.

**Cost.** One more handshake with each validator at a start. No format or message has changed.

# A validator waited 15 s for witnesses that had been up while it opened its data

**How it showed.** In the phase `relay` of `workloads/audit/returns.json` a third is started, and another loses power 1.5 s later. The chain stood still for 21 s, against a limit of 15, although a quorum ran for most of it.
It came with [the wait for witnesses](rolled-back-disk.md).

**Found by.** A run of `workloads/audit/returns.json`; the record does not say whose, nor who found that the fix first weakened the guard.

**Cause.** A validator greeted the others only once all of it was open. These are the seconds from the start of the process, for that third, with all ten validators and the load on six cores:

| The engine is open | The batch log | History | The executor, and the mesh runs | The others have answered |
|---|---|---|---|---|
| 0.15 to 0.19 | 0.16 to 0.92 | 0.93 to 1.17 | 1.50 to 1.67 | 1.74 to 2.05 |

So it missed the third that went down at 1.5 s, and waited until that was back, just as the first third went down again. Neither the pause between dials nor a forgotten answer had a part in it.

**Fix.** As soon as the engine is open it greets each other validator once, over a connection made for that call (`Engine.GreetEarly`, `Mesh.CallEarly`). That third then had the answers of those that ran after 0.15 to 0.59 s.
Other starts, beside a disk that was being cut off or a busy peer, took up to 1.6 s for that.
The guard is as it was:

- A node still **answers** only when it is open, since history may hold a newer certificate than the engine. So the answer to an early greeting is as complete as any other.
- The replies are put aside until the engine runs, and has history's certificate. They are then checked and passed on like a reply that was slow on its way.
- Such a reply counts only toward "every other validator has answered". It does not vouch, for a start can take minutes. It does not begin the 15 s, bound a height, or count in a recovery. Everybody is greeted again over the mesh.

**Tests.** `TestAWitnessThatGoesDownDuringAStartIsNotWaitedFor` and `TestAValidatorHearsItsWitnessWhileHistoryWaitsForTheDisk` fail without it.
The guard has `TestAnEarlyAnswerShowsThatADiskWasRolledBack`, `TestEarlyAnswersDoNotShortenTheWaitForTheLastWitness`, `TestEarlyAnswersDoNotMakeAValidatorCurrent` and `TestAnEarlyReplyThatIsNoAnswerIsNoWitness`.
One seed in eleven of the simulation greets early, and lets the answers age for up to a second.

**It first weakened the guard in one case.** The early greeting names the engine's height, which may be below history's. A witness then answers with a certificate in place of its valid block.
If it held the key's forgotten prevote only within that block's polka, it showed nothing, and still counted as heard. A polka's votes are now noted like any other, so they are shown from whatever height
a validator greets (`TestAWitnessShowsAVoteThatCameOnlyWithinAPolka`). That also mends the greeting over the mesh, which had the same gap for a validator that was behind its witness.

**An answer is only as new as its ask,** and the ask now comes earlier by the length of a start. So a signature that reaches a witness in between is shown only by the greeting that follows, for which the key waits only until a quorum has vouched.
That takes a second process with the key, or a message of the earlier run that was on its way for longer than the rollback and a new connection took. A quick start had the same limit.

**Cost.** One more handshake with each validator at a start. No format or message has changed.

## The runs

These were made with the fix, and [later ones](../../runs/audits-until-be37683.md#the-runs) passed on more cores. Each was of the whole workload, on six cores of a crowded machine, and with extra lines in the log. The figure is the longest gap between receipts, in seconds, against a limit of 15.
None had a violation. Those of `returns` have no verdict, since the generator fell behind.

| Workload and phase | Before | With the fix | With the stores opened side by side as well |
|---|---|---|---|
| `returns`, `relay` | **21.4** | 9.9, 8.9, 8.5, 8.6 | |
| `flicker`, `slow` | 7.8 | **19.4**, 8.3 | **17.8** |

## What is still open

`flicker` still misses its limit in some runs. There five validators restart every 5 s, and need the *answers* of two whose disks stall for 300 ms at a time. Those took 3.0 to 6.5 s to start.
To greet early does nothing for that. Of the four chances in that phase, the five lose two to the wait. A run misses the limit if the one between them, of two or three seconds, brings no receipt either. Why it sometimes does not was not found.

- **Tried in vain:** to open the batch log, history's database and its two side logs all at once. The two then took 3.5 to 6.0 s, since the database alone takes 1.9 to 5.3 s and the engine 3.4 to 4.0. The run missed the limit, and the change was dropped.
- **To answer as soon as the engine is open** would be a weaker guard: the answer would lack history's newest certificate, which may be the only proof of a rolled-back key's later votes. It would also come after 2.5 to 3.7 s, of the 4.7 that the five have.
- **Not built:** to answer from the files before anything is written, since such a disk holds up no read. That takes a second, read-only way into the engine's files, the signer's and history, and a mesh that accepts greetings and nothing else.

# Slow clocks stopped the chain's time, so an expired payment applied

**Found by** a model-run test of the core at 35f00689 (watch-1, and the end of K56).

**How it showed.** One validator was an hour slow, another was down, and a third restarted. Or 55% were slow. The chain's time gained a millisecond a height, and a file paid 20 s after its `not_after`.
The new test found a halt too: a slow validator that returned to a waiting chain refused every header as too far ahead.

**Cause.** A precommit is bounded by the time that a quorum has shown, and that quorum needed the slow clock. And a slow validator dated its precommits by its own clock.

**First fix, since undone.** A clock that is 5 s behind the chain's time is known to be wrong, so the earliest of the other clocks stood for it in the quorum. That brought two bugs, which a second reading found.

- Two of four an hour fast, beside one that was slow and one that was down, moved the time an hour ahead for good.
- If the slow one had still heard the right clock, the chain halted. Traced: the fast ones dated their precommits an hour ahead, and the slow one refused that header in every round.

**Fix.** Nothing stands in for a clock. The newest header's time runs on by the monotonic clock, and a validator may date its precommit up to that, whatever a quorum has shown. A refuted clock is replaced by it.
That header is at most 2 s ahead of a right clock, and stays so as it runs on. So the time jumps only on the word of a quorum's clocks, as it did before, and never stands.
If a quorum's clocks are refuted, none is replaced, or a chain whose time is ahead would never wait for them. At first a third of the power had to show others,
so two slow clocks of four still stopped the time beside an outage. A model-run test of the core at 720fe602 found that (tally-6).
The bounds are then forgotten too. Otherwise they ran on from the wrong time, and it jumped back to them as soon as it had come within 5 s of one clock (mallet-2, from a model-run test of this fix). It can still stay up to 5 s ahead.
`TestATimeThatWasAheadDoesNotJumpAheadAgain` fails without that.

A voter also refused any header that was 30 s ahead of all that it knew. But a machine that is resumed after ten minutes knows no better, and halted a chain that needed it for as long again.
The median lies between honest precommits, which are bounded, so the rule guards only against `be37683`. It is now off under format 3, and for a refuted clock.

The door held back an expired payment by its own clock alone, so a slow one let it in. It now also goes by the time that over a third of the power has shown.

**Not chosen.** To refuse all blocks by the wall clock lets one fast clock beside an outage stop the ordering.

**Cost.** A halt in which most of a quorum restarts is not made up for while that quorum needs a slow clock. The first fix did make up for it, if that clock was refuted.
Clocks that are fast on over a third of the power have every door hold back the payments that would end within their lead. Liars with over a third can now move the time in one step, where it took 30 s a height.

**What no program can mend.** Take four validators, of which one is down and three restart.

| | The halt lasts | Two clocks are | The third is |
|---|---|---|---|
| First world | an hour | right | slow by some time S |
| Second world | a moment | an hour fast | an hour fast, less S |

Every clock reads the same in both, so any program gives the chain the same time. If S is an hour or more, only half of the power is fast in the second world, and the time must not move. Then it is an hour late in the first.
A smaller S needs only a longer halt in the second world. To order nothing instead would let half of the clocks stop the chain. Of the three, only a late time mends itself, once a quorum shows the right one.

Until then an expired payment could still apply, if a faulty validator admitted it. [Voters now refuse that](expired-file-paid-while-the-time-was-late.md).

**Tests.** `TestClocksBehindTheChainsTimeDoNotStopIt` fails with neither fix. `TestASlowClockDoesNotHelpFastOnesToMoveTheTime`, `TestFastClocksBesideASlowOneDoNotHaltTheChain`, `TestANeededClockThatHasMissedAHaltRefusesNoHeader` and `TestSlowClocksOnHalfOfThePowerDoNotStopTheTimeBesideAnOutage` fail with the first.
`TestAValidatorWithASlowClockKnowsWhatTimeHasPassed` and `TestADoorWithASlowClockHoldsBackAnExpiredFile` test the door.
`TestAClockThatIsSlowByLessThanAHaltDoesNotDelayTheTime` is the first world, and is expected to fail. `TestTheChainGoesOnAtTheRightTimeBesideWrongClocks` has the second.

# Slow clocks stopped the chain's time, so an expired payment applied

**Found by** a model-run test of the core at 35f00689 (watch-1, and the end of K56).

**How it showed.** One validator was an hour slow, another was down, and a third restarted. Or 55% were slow. The chain's time gained a millisecond a height, and a file paid 20 s after its `not_after`.
The new test found a halt too: a slow validator that returned to a waiting chain refused every header as too far ahead.

**Cause.** A precommit is bounded by the time that a quorum has shown, and that quorum needed the slow clock. And a slow validator dated its precommits by its own clock.

**Fix.** The chain's time leads a right clock by at most 2 s, so a clock that is 5 s behind it is known to be wrong. Where a quorum needs such clocks, the earliest of all the others stands for them.
That is no later than a right clock, if the quorum has one. A validator whose own clock is refuted dates its precommits by the bound. Nothing new is refused, and no result changes.

Both rules need the unrefuted clocks to hold a third of the power. Otherwise one liar could lead a chain whose time is ahead of all honest clocks, and such a chain would never wait for them.

**Not chosen.** To refuse blocks by the wall clock lets one fast clock beside an outage stop the ordering.

**Cost.** Fast clocks and refuted slow ones now add up: if they are a quorum together, and no right clock is heard, the time moves ahead. That still takes wrong clocks on over two thirds. It is an open bug, and `TestASlowClockDoesNotHelpFastOnesToMoveTheTime` is expected to fail.
If only the slow validator has heard a right clock, the chain halts instead: `TestFastClocksBesideASlowOneDoNotHaltTheChain`. Probably it refuses the header that the fast ones have dated; that was not traced.

**What stays.** A slow clock that is not behind the chain's time, as after a longer halt or a gradual drift, sets the time if a quorum needs it or if it has the median. The time then runs, but late.
Every validator sees just what it would if that clock were right and the others fast, so no rule serves both cases. A time that is ahead could never be taken back.

**Tests.** `TestClocksBehindTheChainsTimeDoNotStopIt` fails without the fix. `TestSlowClocksDoNotFollowAQuarterOfThePower` tests the guard. `TestAClockThatIsSlowByLessThanAHaltDoesNotDelayTheTime` is expected to fail.

# Wrong clocks on over a third of the power moved the chain's time for good

A header's time is the median of the precommits in its commit. A commit may have only a quorum, so over a third of the power sets it. Time never goes back, so one such height ended terms early and then all but stopped the clock.

**Options.** Refusing headers that are ahead of the own clock halts the chain while the clocks are wrong. But a validator with a wrong clock is honest, so it can keep its own precommit in bounds.

**The fix** (`engine/clock.go`). A precommit is dated by the earlier of the own clock and 2 s past the time that a quorum's prevotes have shown. That bound runs on by the monotonic clock.
As a second guard, a voter refuses a new header that is 30 s ahead of its clock, of that bound and of the header's parent. Format 3 [drops that](slow-clocks-stopped-the-time.md).

With two of four or four of seven clocks hours ahead, the chain goes on within 3 s of the right time (`TestTheChainGoesOnAtTheRightTimeBesideWrongClocks`).

**What failed.** Counting precommits too. None is earlier than its block, so the bound fed itself and gained three minutes in 20 s.

**What is left.** Over two thirds with fast clocks still move the time. Slow clocks have [an entry of their own](slow-clocks-stopped-the-time.md).

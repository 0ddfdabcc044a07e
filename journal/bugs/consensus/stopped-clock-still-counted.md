# A stopped validator's clock still counted

**Found by** a model-run test of [the rule for overdue files](expired-file-paid-while-the-time-was-late.md) (pendulum-5). 9270abea has it too.

**How it showed.** Two clocks of four were an hour fast, and one of those validators was stopped. A hundred heights later, the doors with right clocks still refused all 60 files that ended within that hour.

**Cause.** What "over a third of the power has shown" was taken from each validator's last prevote, however old.

**Fix.** `Now` and `Seconded` heed a prevote for eight heights, as `Latest` did. A halt makes no heights, so it ages none. The bound on a precommit's time is unchanged, since it needs a quorum's clocks.

**Cost.** None is known.

**Test.** `TestTheClockOfAValidatorThatHasStoppedSecondsNoOther` failed without the fix.

# A liar whose report came first could have a dissent name another transaction

**How it showed.** `TestOneLyingWitnessCannotHaveAnAlarmNameAnotherTransaction` failed in about one run of ten.

**Found by.** A model's run of the executor's tests.

**Cause.** The search began with the first contrary report. Without a quorum's reports it takes one witness's word, as it must in a dispute.

**Fix.** A dissent is against a quorum. So it waits for that quorum's reports, and takes no word of a third or less.

**Cost.** Such an alarm can come up to a second later, or name no transaction.

**Test.** That one, repeated.

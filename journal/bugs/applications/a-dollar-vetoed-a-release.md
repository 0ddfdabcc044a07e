# A millionth of a dollar vetoed the release of other assets

rules-1, found by a model-run test of the fix for leads-5, before any release. `release` barred a deal with dollars if its payer or payee could not move them. Anybody can fund a deal, so one millionth left the arbiter only `refund` for a million euros.

Now only the payer's own `release` is barred, and only for the payer. The arbiter's moves nothing: `collect` bars both parties, and a seizure names a barred payer.

Test: `TestADollarDoesNotVetoTheReleaseOfEuros`.

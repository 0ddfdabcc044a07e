# The status kept the first limit after the council had added room

**Found by** a model-run test of applications at 5083a1bd (apps-7).

**How it showed.** With 1 GiB allowed, `status` warned that the state "has 8 of its 4 MiB".

**Cause.** The kit reports the limit that it computes at its start, and hears of another only with work.

**Fix.** The node corrects the reported limit by the charter's `max_growth`. To have the kit remember the last request's would be wrong again after each restart.

**Test.** `TestTheLimitOfAStateFollowsTheCharter`.

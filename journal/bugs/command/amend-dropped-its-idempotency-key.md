# `amend --key` dropped `--idempotency-key`

pay-12, found by a model-run test of 4d36357a. A grant that was repeated with one key was made twice.

`amend` listed the signing flags that need `--from`, and two newer ones were missing. It now lists the three that do not, so a future flag is refused by default.

Test: `TestAnOperatorWhoAsksToSendNothingCastsNoVote`.

The script that showed it can no longer stage its case, since the command refuses.

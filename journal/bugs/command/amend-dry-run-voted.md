# `amend --dry-run` cast the vote

Found by a model-run test of the operator's tools at 5083a1bd (tools-10).

In an operator's home, `amend --motion 1 --dry-run` sent the vote, and so did `--sign-only` and `--prepare`. Three such trials removed a validator.

Those flags were refused beside `--key`, and the home's own key was filled in after that check. `--not-before`, `--valid-for` and `--growth` were dropped in both cases.

Without `--from`, a dry run now only reviews the motion, and the other flags are refused. It costs nothing.

Test: `TestAnOperatorWhoAsksToSendNothingCastsNoVote`.

# `amend --motion` voted although its help said that it would send nothing

t-ops-6, found by a model-run test of 4d36357a. In a validator's home the command signs with `keys/operator.key`, and the help said "without a key it sends nothing".

The guides show that very use, so the behaviour stays, and the help now names the default. No test pins the help's words.

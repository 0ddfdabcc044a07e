# `amend` counted a validator that did not vote

Found by a model-run test of the operator's tools at 5083a1bd (tools-2).

One of four validators had lost its remote signer. `amend` removed another without `--force`, and the chain halted. Its review asked only whether a node was ready, which is about serving clients.

A validator that has power must now also say that it votes. One that is ready and does not is asked again for 4 s, since a node that has just started is like that for a moment.

Test: `TestAValidatorThatDoesNotVoteIsNotReadyForAChange`.

# One node could forge a named query, a dry run or an ABCI read

**Known** at 5083a1bd (K59). A lying node could give any balance through `query --call`, `comet-rpc` or either library, and any outcome of a dry run. The answer was only labelled as unverified.

**Cause.** The application computes these answers, so they have no proof, and the clients took the first.

**Fix.** Over a third of the power must give the same bytes at the same height. The first answer sets the height at which others are asked. A refusal from over a third wins over one node's answer.
A dry run cannot name a height, and a busy ABCI application reads only its newest state. So if that decides nothing, all endpoints are asked at once, again and again, until enough stand at one height or the tries run out.

To take the same value at different heights would end sooner. It was dropped, since the liar could then choose the height that is shown beside a true value.

Fewer will do in two cases, which `Agreement`, `confirmed` and the commands show. The endpoints may hold at most two thirds of the power, as with one's own node: then none that answers within 3 s may differ.
Or a height is named that the validators have pruned, and an endpoint that is no validator has it: its user has chosen that archive. A lone validator is not believed there, since clients find validators by themselves.

A model-run test of this fix found two faults. Endpoints at different distances never showed one height, so a dry run failed without any fault (plumb-1). From the third round on, all are now asked for a height that is still to come, and answer as they reach it.
And a removed validator stayed among Go's endpoints without power, and so passed for an archive (plumb-2). An archive must now be named by the user, and be in no charter.
Tests: `TestADryRunIsAgreedBetweenANearAndAFarNode`, `TestARemovedValidatorDoesNotPassForAnArchive`.

**Cost.** A second round trip, and calls to over a third of the validators, or in TypeScript to all. On four validators that shared three cores with other work, with both states changing at every height, a dry run took 5 to 80 ms, and a read of kvstore 5 to 590 ms.
An answer that is not deterministic, or that only one validator can give, needs that node as the only endpoint. The answers are unsigned, so whoever is on the path of plain HTTP can still forge all of them.

**Tests.** `TestOneNodeCannotForgeAReadThatHasNoProof`, `TestOneNodeCannotForgeADryRun`, `TestOneNodeCannotAnswerAQueryThatOthersReject`, `TestAQueryThatOnlyOneValidatorAnswersIsUndecided`,
`TestAPrunedHeightIsQueriedOnlyAtANodeThatItsUserHasNamed`, and on real nodes `TestValidatorsAgreeOnReadsOfWhatEveryHeightChanges`.

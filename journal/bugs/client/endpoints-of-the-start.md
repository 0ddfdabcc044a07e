# A client kept the endpoints of its start

Known at 5083a1bd (K99). A model-run test of the clients showed the cost: after three of four validators had moved their APIs, every `Submit` failed.

No certificate shows a move, so the client heard of one only if its caller asked for the terms. Its endpoints never grew in number, and those of a command, such as a running indexer, did not change at all (books-15).

The periodic call for the newest certificate now also asks for the charter's hash, and fetches a link if one is missing. A validator that joins gets an endpoint. Commands without `--node` use the same default endpoints, each with the token for its present URL.
It costs one more small call in 8 block intervals.

Tests: `TestAClientFollowsAValidatorThatOnlyMoves` and `TestAClientGainsAnEndpointForEachValidatorThatJoins`.

## A move on time

In a model-run test of that fix (folio-2), all validators moved as soon as their motion held. A running indexer stood still for good, since it changed a URL only once a node at an old one had shown it that height.
When a validator's URL fails, the Go client now tries the one that a verified charter has announced, and goes back if that fails too. It must have seen the announcement, which has 64 heights' notice. By reading, the TypeScript client asks announced URLs already.
Test: `TestAClientFollowsAValidatorThatMovesOnTime`.

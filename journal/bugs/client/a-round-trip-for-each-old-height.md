# After a change of keys, a reader took a round trip for each old height

A model found pay-13 at 4d36357a. With the node 80 ms away, a new index read 12 heights a second, which is fewer than the chain makes.

Each height of retired validators needs a proof, and the Go client fetched one at a time. It now fetches as many ahead as the unbroken run of proven heights behind it, up to 64. So a single read costs what it did, and megablocks and watches both gain. Sending proofs in the stream would have been a new field of the API. The TypeScript client still fetches one at a time.

Test: `TestAReaderOfConsecutiveHeightsFetchesProofsAhead`.

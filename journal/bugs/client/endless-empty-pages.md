# One node kept `reference` paging without end

Found by a model-run test of proofs at 5083a1bd (proofs-6).

Each page was empty and one index further, and counted as good service.

**Fix.** An empty page that is not the last must end at a whole height, and the next page comes from another node. TypeScript's `reference` asks all nodes at once, under one deadline.

The Go client first did that by avoiding the node, as after a broken connection. Its test failed once in CI at 9270abea: the next probe ends such an avoidance, so a reader that took 250 ms over each page got all of them from the liar. The client now remembers which node gave the empty page that ends at a cursor, and avoids nobody.

The test counted the liar's replies, among them those that it gives as a witness, which one call's timeout bounds. Its successor counts the reader's pages against the same limit, and pauses between them. The first fix fails it every time.

**Tests.** `TestBothClientsRefuseACursorThatLeadsNowhere` and `TestThePageAfterAnEmptyOneComesFromAnotherNode`.

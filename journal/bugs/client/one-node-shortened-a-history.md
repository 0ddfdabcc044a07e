# One node could shorten a history, forge a row, or show a new client the past

Known at 5083a1bd (K59). A merchant who follows its history missed each payment that one node chose to leave out. `Row` and `account` showed any credit, and a new Go client's first read could be of any past height.

None of these has a proof, and the clients took the first answer.

**Histories.** Both clients now ask further nodes for the stretch that a page covers, until over a third of the power has answered. Entries prove themselves, so whatever a witness adds is merged, and nodes need not agree on where a page ends.
Letting the shortest page win was dropped on paper: a lying witness could then slow every reader to a height a page. If all that can be reached have pruned the stretch, an archive's word stands, and the page says so.

**Rows** need the same answer from over a third. Honest nodes differ on a busy account when they answer at different heights, so the client asks again from the highest.

**The first read** of the newest state runs `Sync`.

**Cost.** A page or a row takes 34 calls among 100 equal validators, and fails if under a third answers. A new Go client's first read takes another round trip or more.

Dry runs, named queries and ABCI reads are still one node's word, and are shown as unverified. A dry run cannot name its height, and an ABCI application may keep no past, so honest answers need not agree. Named queries could be compared at one height; that was not built.

Tests: `TestOneNodeCannotLeaveAnEntryOutOfAHistory`, `TestOneNodeCannotForgeAnAccountsCredit` and `TestOneNodeCannotShowANewClientThePast`.

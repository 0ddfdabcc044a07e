# One cursor ended a TypeScript subscription for good

Found by a model-run test of proofs at 5083a1bd (proofs-2).

A node gave `21.0.0.2147483648` as `next`. The program stored it, and every honest node refused it from then on.

**Cause.** The client took wider ranges than nodes do, and cursors inside an undecided height.

**Fix.** Both clients check a page by the same rules, which are in encoding.md. It costs nothing.

**Test.** `TestBothClientsRefuseACursorThatLeadsNowhere`.

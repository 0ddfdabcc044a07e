# TypeScript began a large megablock again when a later page failed

Found by a model's reading of the fixes after 5083a1bd. One attempt fetched all pages from one node, and verified them at the end. A failure lost them all, so a megablock of over 64 MiB could time out on a poor line.

Each page is now verified against the certificate as it comes, and is a request of its own, which any node can answer. The Go client did that already.

**Test.** `TestTypeScriptKeepsThePagesBeforeOneThatFails`.

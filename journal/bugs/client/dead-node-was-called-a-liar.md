# The Go client called a true certificate invalid when its node died

A lead from a model-run test, repeated at 9270abea. A client of one node got a certificate of validators that it did not know yet, and the node died while it fetched the links.
The error was `ErrUnverifiable`, which says that a node has lied, and the client held that against the node.

**Cause.** The search for links did not say whether anybody had answered. So "no node has such a link" and "no node could be asked" ended alike.

**Fix.** If no node has answered, the error says so, and is a failure like that of a connection. The certificate is refused as before. TypeScript already threw the connection's error.

**Test.** `TestANodeThatDiesAmidItsLinksIsNotCalledALiar`. `TestRetiredKeysCannotLeadTheNextRunBack`, whose client reaches no node, now wants the refusal for unknown validators by name.

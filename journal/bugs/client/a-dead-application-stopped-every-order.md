# One dead application stopped every issuer's order (money-9)

A model found it. With the notary down on all validators, `order` gave up after 41 s, sent nothing, and the account paid its dollars away.

**Cause.** `Heeded` and `heeded` failed if any schema could not be had. With a schema that a node had kept, the bundle waited for the application instead.

**Fix.** Both first ask the issuer's application, and then all others at once, for the schema and for one record. One that gives no answer within ten seconds is left out and named, as a suspended one is.
An application that answers and then rejects `heed` is left out with `order --without`. The command does not do that by itself, since a forgotten `--growth` would then drop them all.

**Cost.** An order takes ten seconds longer beside a dead application, and must be sent again once that is back.

**Test.** `TestAnApplicationThatHangsDoesNotHoldUpAnOrder`.

# A rotation cut a validator off from its application over TLS

**How it showed.** Two of four validators reached their ledger over TLS. After their keys were replaced both got `bad certificate`, and no payment settled.

**Found by.** A model-run test of the operator's tools at 5083a1bd (tools-5).

**Cause.** The application pins one node key.

**Fix.** Before the old key is destroyed it signs a certificate for the next, which the node keeps in `succession.pem` and presents behind its own. An application accepts any key that the pinned one leads to. It admits the old key too, until its operator pins another.

A key of its own for that link would have needed every application configured anew, and pinning several keys would have needed a step before each rotation.

A first form wrote that file through a temporary one called `next`, which in a home is the directory of the waiting keys. The test found that.

**Tests.** `TestAnApplicationOverTLSAdmitsItsNodeAfterARotation`, `TestOnlyThePinnedKeyCanNameItsSuccessor`.

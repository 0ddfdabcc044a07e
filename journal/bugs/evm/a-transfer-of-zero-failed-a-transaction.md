# A stranger failed others' transactions with any frozen address

rules-3, found by a model-run test of the fix for K39, before any release. An instance judged a transaction's logs after it had run. ERC-20 lets anybody transfer zero from anybody, so a hook could fail its caller's whole transaction, past its `try`.

A transfer of zero no longer counts. **What stays:** a frozen holder that has tokens can approve such a hook. Ending that needs the frame that emits the log to revert, and was not tried.

Test: `TestAFrozenAccountsTokensStayWithItUnderRules2`.

# `status --wait` waited for ever on a healthy node with TLS or members

**How it showed.** The node was ready, and the command printed "no answer yet" without end, and without a reason. It did so if the node's certificate had only its public name, or if the node had members and the command no credential.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** The wait tried again after every error but another genesis. And from a node's home the command expected a certificate for `localhost`.

**Fix.** A refused credential, or a certificate that fails verification, ends the wait with the reason. From the node's home the command expects the first name in that node's own certificate, and still verifies its issuer.

**Cost.** A wait for several nodes ends if one of them has a bad certificate, where it went on until that was replaced. A faulty node can end it so, as it could already by naming another genesis.

**Test.** `TestStatusDoesNotWaitForANodeThatWillNeverAnswerIt`.

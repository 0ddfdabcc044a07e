# `receipt` exited with 0 for a rejected copy

Found by a model-run record of clients' requests at 35f00689 (watch-2). [The fix of "never"](never-without-evidence.md) had caused it, and no release had it.

A payment that was signed three times with one reference gave three IDs for which `receipt` exited with 0. A payee who credits by ID credited it three times.

`receipt` shared the verdict of `tx`, which is about the payment. It now gives 64 for such a copy: 1 would tell the payer to pay anew, and 3 to ask for ever. It costs nothing.

Test: `TestARepeatedPaymentHasTheStatusOfTheFirst`.

# An issuer's order skipped an application in silence

A model found t-pay-2 while it tested the fix of money-9, which lets an order go on without an application that hangs.

Under `--json` the command did not name that application, since it used a note that is only for people. It is now a warning, which is JSON on standard error.
And the bundles were cut from the applications that answered. If one hung only during `--part 2`, the list shifted, and a healthy application was in neither bundle. Both clients now cut the charter's list, and then drop those that do not heed. A network with many that cannot heed may need one more bundle.

Test: `TestASilentApplicationMovesNoOtherToAnotherBundleOfAnOrder`.

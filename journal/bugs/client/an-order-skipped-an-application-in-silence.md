# An issuer's order skipped an application in silence

A model found t-pay-2 while it tested the fix of money-9, which lets an order go on without an application that hangs.

Under `--json` the command did not name that application, since it used a note that is only for people. It is now a warning, which is JSON on standard error.
And the bundles were cut from the applications that answered. If one hung only during `--part 2`, the list shifted, and a healthy application was in neither bundle. Both clients now cut the charter's list, and then drop those that do not heed. A network with many that cannot heed may need one more bundle.

That fix still exited with 0, so a script took a freeze for complete, where 4d36357a had failed. The command now sends the bundle and exits with 3, which tells a script to repeat, unless `--without` names the application.
Status 1 would say that nothing has applied, and a refusal to send would bring money-9 back. An application that is suspended or cannot heed keeps status 0, as at 4d36357a, since no repeat would bind it. `Client.PlanOrders` tells the two kinds apart, at no cost in calls.

Tests: `TestASilentApplicationMovesNoOtherToAnotherBundleOfAnOrder`, `TestAnOrderThatSkipsASilentApplicationDoesNotExitWith0`.

# A refusal for an unknown application was taken as final

Found by model-run tests of the clients and of a record of requests at 5083a1bd (clients-3, record-5; record-2 for reads).

After the council had installed an application, `Submit` and `send` passed one node's refusal on as final, and the payment applied. A program that then signed anew paid 28 times for 20.
The node could be a liar, or honest and behind. In an outage, reads said that the network had no such application.

The client checked a refusal against the charters that it happened to have, and took a failed search for new ones as "there are none".

`FindPart` now denies an application only after `Sync` and `Terms` have proven a recent charter, and `Submit` asks it before anything leaves.
Once the bytes have left, a refusal ends a flight only if they can run under no charter. `UNKNOWN_APPLICATION` leads at most to `ErrGaveUp`, without the `*Error` that callers read as final.
It costs one fetch of links before the first payment to an installed application, and three more round trips for a mistyped name.

Tests: `TestNoRefusalIsFinalForAnApplicationThatTheClientDoesNotKnow`, `TestNothingIsSentToAnApplicationThatNoCharterHas` and `TestAnApplicationIsNotDeniedWhileNoNodeCanProveTheCharter`. Each failed before the change.

# Eight small validators could end a payment as unfunded

Known at 5083a1bd (K69), from [an earlier entry](one-liar-ended-a-payment.md).

The client gave a payment up once eight endpoints had called its sender unfunded, whatever their power, since to ask a third of a large network at the pace of retries took minutes.

That exception is gone. After the fifth such refusal the client asks the next endpoint at once, without using up a try, until over a third of the power has said so. A sender that really has no credit makes 34 submissions among a hundred equal validators, where it made 8.

Test: `TestManySmallLiarsCannotEndAPaymentAsUnfunded`.

# A WebSocket subscriber that stalled for ten seconds lost all later logs, and was never told

**Found** by a model that tested 4d36357a (evm-4).

**Cause.** go-ethereum's codec gives each write ten seconds. After a failed write the subscription ended, and the socket stayed open.

**Fix.** A failed write closes the connection, and so does a subscription that cannot read the index. A write now has a minute, as over HTTP, since ethers does not reconnect.

**Cost.** A client that has stalled holds its answers for a minute.

**Test.** `TestASubscriberThatMissesNewsLosesItsConnection`.

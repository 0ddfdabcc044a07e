# A node that was starved of CPU dropped a sound connection

**Found by.** A model-run test of the checks at 5083a1bd (checks-3, K119).

**How it showed.** On a starved core a test of memory lost its connection, with every call on it, although it read all that it was sent.

**Cause.** A client that reads nothing holds up the reset of a stream, so the node closed a connection whose reset took over a second. It did not ask whose fault that was.

**Fix.** After that second, and each further one, it asks the kernel whether the socket has room. If so, no write waits for the client, and the connection stays, for up to the 10 s that any write may take.
A clock around each write would not do, since a starved writer also loses its core amid one.

**Cost.** A starved node holds an evicted call's memory for longer. Only Linux is asked: elsewhere the second stays.

**Tests.** `TestAStarvedNodeKeepsTheConnectionOfAClientThatReads`, which now has a socket of the kernel's, and `TestAResetWaitsBrieflyForAFullSocketAndNeverForGood`.

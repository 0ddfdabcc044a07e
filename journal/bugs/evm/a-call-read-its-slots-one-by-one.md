# A call of 300 slots never answered from a node 40 ms away

**Found** by a model that tested 4d36357a (clients-10).

**Cause.** The interpreter asks for one slot at a time, and each took a round trip. A call has ten seconds.

**Fix.** After four reads a run takes further records for absent, and notes their keys. Those are then read together, and the call runs again. Only a run that has guessed nothing gives the answer.
Each run makes at least five true reads, so it ends. Guessing from the first read on would run most small calls several times.

**Cost.** A call with over four reads that are not cached runs more than once in the gateway. Reads that each depend on the one before still take a round trip each.

**Test.** `TestACallOfManySlotsTakesFewRoundTrips`.

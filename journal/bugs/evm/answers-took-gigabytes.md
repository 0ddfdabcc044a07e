# A few requests for logs took gigabytes

**Found** by a model that tested 4d36357a (evm-15). One `eth_getLogs` had an answer of 190 MB, and four at once took the gateway to 2.8 GiB.

**Cause.** A word of zeros takes one byte in the chain and 64 in JSON, and a search counted only logs. The library checks a batch's size only after it has made each answer.

**Fix.** Logs, receipts and full blocks are counted in bytes while an answer is built. One ends at 25 MiB, and all of over 64 KiB share 100 MiB until they have been sent. A filter's place is now a transaction, so it gets past a block of any size.
A subscription holds one transaction's logs at a time, and not a block's.

**Cost.** A block with over 25 MiB of logs must be read by a filter, by narrower criteria, or receipt by receipt.

**Test.** `TestLogsOfZerosStayWithinTheBoundsOnAnswers`.

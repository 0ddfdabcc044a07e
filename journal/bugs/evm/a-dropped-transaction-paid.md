# Transactions that the gateway called dropped had paid, or paid later

**Found** by models that tested 4d36357a (evm-11, leads-2, clients-3, clients-7, half of evm-7), and by one that read `relay.go`. Each tells a payer "no" for a payment that is made, so it pays twice.

| How it showed | Cause | Fix |
|---|---|---|
| A transaction of the newest block was dropped, since "another has used" its nonce (evm-11). | The index had the block before the pool heard of it. | One lock covers the index's write, the pool and the tip. That deletes the loop which tested for being overtaken. |
| After a `kill -9`, a dropped transaction was sent again (leads-2). After any restart its receipt was null (evm-7). | The deletion was not synced, and the reason was only in memory. | The reason is stored in the write that deletes the transaction, and synced before any answer. |
| A transaction was dropped for the gateway's lack of credit, while an earlier envelope waited in a hung instance (clients-7). | An error of `Submit` was taken for a verdict. | An envelope without a receipt is noted in each of its transactions. They are dropped only when all such envelopes have ended. |
| A repeat of a transaction from before the index's first block was dropped as overtaken (clients-3). | A transaction without cost was admitted without a read of its sender's nonce. | An index that began late reads the nonce of a sender that it does not know, and refuses the repeat at once. |

An envelope has ended when it has lapsed, or has a receipt that the index has reached. After a restart the gateway does not know its envelopes' IDs, so it waits for a window and then sends a `tick`. An instance runs its singles in order, so that tick's receipt covers all earlier ones.

**Options.** The first guess was that an envelope's expiry ends it. But one that was ordered runs even after its expiry. Storing each ID before sending would put a sync in front of every envelope.
Keeping each envelope under way until it lapses needs no list, but 64 envelopes that the gateway cannot pay for would then stop all others for half a window.

**What no gateway can prevent.** A transaction that was skipped is public, and anyone can send it while its nonce is unused. The reason now says so, and names the nonce to pay anew with.

**Open: the other half of evm-7.** ethers' `tx.wait()` does not catch an error from `eth_getTransactionReceipt`, so a drop ends its Node.js process. It ends that wait only for a receipt or a used nonce.
A null would make ethers and viem wait without a reason, and break the documented error. A receipt with the status 0 would say that the nonce is used, which is false. So the error stays.

**Cost.** A drop after an envelope without a receipt waits for its expiry. With the client's half a window, and the tests' window of 10,000 heights, that was eight minutes. So the gateway now signs its envelopes for at most 300 heights.
After a restart a drop comes up to a window later, with one `tick`. The new keys are ignored by 4d36357a, which can still open the index.

**Tests.** `TestNothingThatIsCalledDroppedEverRuns` fails each step of sending and cuts the power, against a real instance. `TestAnEnvelopeThatWaitsPastItsExpiryHoldsUpADrop`, `TestATransactionIsNotCalledDroppedWhileItsBlockIsAdded`, `TestAnIndexThatBeganLateKnowsItsSendersNonces`.

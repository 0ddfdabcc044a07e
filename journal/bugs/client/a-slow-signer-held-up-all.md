# A slow signer held up all of a Go client's payments

Two models found this at 4d36357a, as pay-5 and outside-7. When 400 bundles expired and their signer took 250 ms, transfers with another key waited 24 s.

The client signed anew on the goroutine that had ended the flight, which reads a stream's receipts. Each new signing now has a goroutine of its own, and `Submit` returns at `Close` even if its signer hangs.
A bounded pool was rejected, since hung signers would fill it. The cost is one short goroutine for each new signing, and none for a first.

Test: `TestASignerThatHangsHoldsUpOnlyItsOwnPayment`.

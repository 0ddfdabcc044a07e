# The documented freeze was `full` beside an EVM instance

rules-2, found by a model-run test of the fix for K39, before any release. Under its rules 2 an instance notes the owner of each frozen holding. That record did not fit in the `--growth 400` that the guide gives, so the whole order was rejected.

An order's sender cannot know what `App.Frozen` writes, and the exchange's unwinding has the same fault. So under `App.SecondKitRules` the records that it adds are no growth. The order's own records are still paid for, which keeps an issuer from filling a state for nothing.

Test: `TestRecordsThatAnOrderMakesAnApplicationAddAreNoGrowth`.

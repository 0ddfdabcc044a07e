# Ever new addresses got past the budget for reads

**How it showed.** With a budget of one core, costly reads that each came from a new address kept eight cores busy.

**Cause.** A read is paid for afterwards, by its host's next. An address that never comes back never pays.

**Fix.** Every charge also counts against a ceiling for all hosts, of one and a half times the budget, which the kinds of work share. A turn waits while its kind is above that by more than eight times the largest debt.

- The ceiling is never owed more than all debtors owe together, and a host has five debts. So one host cannot reach it, however costly its first reads are.
- Hosts that pay take no more than the budget, so a fixed set of addresses holds the ceiling only until its first reads have drained.
- A node that serves only members has no ceiling, since they are few.

**Tests.** `TestCostlyReadsFromEverNewAddressesStayWithinTheBudget`, `TestNoHostAloneBringsTheOthersToTheCeiling` and `TestTheCeilingHoldsUpOnlyTheFloodedKindAndOnlyForAWhile`.

**Cost.** At the ceiling everybody's reads of that kind wait or are refused, as they did while a flood held all eight turns. But the same reads now take longer to pass, so by arithmetic a few dozen addresses
can hold that kind up for over half of the time, where it was an eighth. Nothing tells an honest newcomer from a hostile one before its read has run.

**Not built.** Trusting hosts whose earlier reads were cheap: a flood would begin each address with a cheap one. Paying an advance: that delays every honest poll, even beside a single host's flood.

# Ever new addresses got past the budget for reads

**How it showed.** With a budget of one core, costly reads that each came from a new address kept eight cores busy.

**Found by.** The record does not say who first saw it: docs/design/security.md admitted it, and the review of b06c467 listed it.

**Cause.** A read is paid for afterwards, by its host's next. An address that never comes back never pays.

**Fix.** Every charge also counts against a ceiling for all hosts, of one and a half times the budget, which the kinds of work share. A turn waits while its kind is above that by more than eight times the largest debt.

- The ceiling is never owed more than all debtors owe together, and a host has five debts. So one host cannot reach it, however costly its first reads are.
- Hosts that pay take no more than the budget, so a fixed set of addresses holds the ceiling only until its first reads have drained.
- A node that serves only members has no ceiling, since they are few.

**Tests.** `TestCostlyReadsFromEverNewAddressesStayWithinTheBudget`, `TestNoHostAloneBringsTheOthersToTheCeiling` and `TestTheCeilingHoldsUpOnlyTheFloodedKindAndOnlyForAWhile`.

**Cost.** At the ceiling everybody's reads of that kind wait or are refused, as they did while a flood held all eight turns. But the same reads now take longer to pass, so by arithmetic a few dozen addresses
can hold that kind up for over half of the time, where it was an eighth. Nothing tells an honest newcomer from a hostile one before its read has run.

**Still open.** The ceiling makes it cheaper to have honest reads refused: `TestCostlyReadsFromEverNewAddressesHaveNoHonestReadRefused` is expected to fail. These figures are from two minutes of fake time,
with a budget of one core and eight that are free. We keep the ceiling, because the cores that a flood took without it are those that consensus needs, and a refused reader can ask another node.

| Flood | Cost of a read | Honest reads served, without the ceiling and with it | Cores taken |
|---|---|---|---|
| 50 addresses | 100 ms | 99% and 84% | 1.1 and 1.2 |
| 50 addresses | 500 ms | 91% and 41% | 2.0 and 1.7 |
| 20 new ones a second | 100 ms | 100% and 74% | 2.0 and 1.5 |
| 40 new ones a second | 100 ms | 100% and 36% | 4.0 and 1.5 |
| 40 new ones a second | 500 ms | 54% and 3% | 8.1 and 1.6 |

**Not built.** Trusting hosts whose earlier reads were cheap: a flood would begin each address with a cheap one. Paying an advance: that delays every honest poll, even beside a single host's flood.

**The table of debts had no bound.** The ceiling admits half as much again as is paid off, so addresses that never came back left ever more debts, and each look at the ceiling read them all. Now a charge
is not added to any debt while there are 16,384, and counts against the ceiling alone. Whoever can fill the table has as many addresses, and so gains nothing by that. Calls that wait still have their entries, which the pools bound.
`TestEverNewAddressesLeaveABoundedTableOfDebts` shows it. The other rates that strangers reach are paid beforehand, and keep nothing for a party that has left.

# An installed application paid tips of real money (leads-7)

A model found it. The council installed the notary with an empty config, as the handbook shows, and a stranger drew a customer's fees from its till.

**Cause.** A missing `max_tip` meant 1,000, which was meant for demonstration money.

**Fix.** Under rules 5 it means 0, unless the genesis has given the application holdings. That also mends one that runs already, whose config cannot change. The council may install one under rules 1, so on a network that began with format 5 the first state has the bound too.

**Tests.** `TestATillThatOpenedEmptyPaysNoTipsUnlessItsConfigSaysSo`, `TestATillThatOpensEmptyUnderFormat5PaysNoTipsUnderAnyRules`.

**What stays.** On an older network, one that is installed under earlier rules pays tips until it has rules 5, since 4d36357a's nodes must compute the same. `amend` and `status` both say which rules to give it.

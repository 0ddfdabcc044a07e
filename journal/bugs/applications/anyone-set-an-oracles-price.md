# Anyone could set an oracle's price on a network with real money (K43)

A model found it by reading. Feeds started open, so three reports in one bundle set the median that `require` guards a bundle with.

**Cause.** The default that suits demonstration money held everywhere.

**Fix.** Under rules 5, a feed that is not restricted takes only the operator's reports, unless the genesis has given the oracle holdings. Samples from before stay until `restrict` or five reports replace them.

**Cost.** A network whose reporters were never appointed must `restrict` and `appoint` before that motion.

**Test.** `TestOnlyTheOperatorReportsToAFeedOfRealMoneyUntilItAppointsOthers`.

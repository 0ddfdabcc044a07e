# Floods of bundles from fresh keys make honest ones expire, or be refused

**How it shows.** In the scheduler's model, a chain with 700 new links a height fills the first turn and the front of every line, and heavier bundles of its applications expire. Wasted turns make no height full, so the door stays open.
A flood of 8,000 a height over 4,083 sets of applications has too few in any one flow to be narrowed, and fills the room for waiting bundles, so the oldest are refused. Neither gives a wrong answer.

**Still open.** Three changes were thought through, and none was built. A line that draws by lot, or a first turn that goes on through the whole newest cut, would only raise the number of links that it takes.
A gate for each application would turn honest bundles away in the same share as the flood's, since a fresh key looks like any other. The cure is a cost that keys cannot multiply.

**Tests.** `TestAChainFromFreshKeysStarvesNoHonestBundle` and `TestAFloodOverThousandsOfSetsHasNoHonestBundleRefused` are expected to fail, but for their controls. Each siege ends as soon as it is lost. They are not built under the race detector.

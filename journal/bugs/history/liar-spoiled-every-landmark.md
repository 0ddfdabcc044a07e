# A liar could spoil every landmark, and keep an application from being restored

With all leases taken, a long import can succeed only at a landmark, a multiple of 4,096 heights. A liar went on serving a height that the honest peers had let go of, and withheld its last chunk
until the landmark was about to go too. The next attempt was cut short, and so was every later one.

**Found by.** The review of b06c467, with a test of catching up.

**Fix.** An application that has once refused a lease keeps its last two landmarks from then on. So an import of the newest has at least 4,096 heights, whenever it begins.

**Tests.** `TestAPeerThatChoosesWhenAnImportFailsCannotSpoilEveryLandmark`. `TestALandmarkIsKeptOnlyWhileLeasesAreRefused` demanded the old rule. Its successor is `TestTwoLandmarksAreKeptOnceALeaseHasBeenRefused`:
none is kept before a refusal, the last two are kept after it, and a third is let go.

**Cost.** Up to two more states in memory until the application restarts, where it was one for 4,096 heights.

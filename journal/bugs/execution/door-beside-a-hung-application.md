# Beside a hung application, the door refused the wrong work, and a bundle ran after its end

**Found by** a model-run test of the core at 5083a1bd (core-1, core-3 and core-4). No fix changes a result of ordering.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A bundle that was good for 3 s ran 12 s after its `not_after`. | Only its ordering was checked, and its legs see the height that runs them. | No validator proposes such a bundle, or votes for it without a polka. It waits for its expiry. | `TestABundleThatHasWaitedPastItsEndNeverRuns` |
| A sponsor's bundles for sound applications were refused. | Those that waited for the hung one had filled its room at the door. | One that avoids the application where most wait may use 2 MiB more. | `TestAHungApplicationLeavesAPayerRoomForItsOtherBundles` |
| A suspended application was called overloaded, so clients went on trying. | The door looked at the queue first. | It admits the single, which gets its receipt. If the queue is wholly full, that still says `backlog`. | `TestASuspendedApplicationIsNotCalledOverloaded` |

**Cost.** A bundle that is ordered just before its `not_after`, and misses that height, now expires.

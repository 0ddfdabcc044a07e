# Under quarantine, a dispute over a bundle left no evidence and no line in the log

**How it showed.** Two of four validators computed one leg of a bundle otherwise. `status` showed a dispute without a height or a file, until the bundle expired. In five of seven runs no validator saved evidence or logged the alarm.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** A node looked for the disputed step twice a second. Under quarantine the next round commits without the bundle, which drops that step, mostly before the next look. A single stays queued, and so does its step.

**Fix.** Under quarantine a node also looks just before its copy moves to the next height. It copies the steps and their base at once, since the head moves before the file is written. No result or vote depends on the alarm.

**Cost.** One pass over the tally for each application and height, only under quarantine.

**Still open.** A node that learns of the dispute only after it has applied that height saves nothing, but those that left the bundle out for the dispute knew of it before.
The application's singles go on, and a replay starts only from the newest state, so it refuses the evidence once that has changed. The application protocol has no call that runs work on an earlier height, and none was added.
The files still hold each validator's calls and results. `TestAQuarantinedBundleCanBeReplayedAfterLaterSingles` is expected to fail.

**Test.** `TestAQuarantinedBundleLeavesEvidence`.

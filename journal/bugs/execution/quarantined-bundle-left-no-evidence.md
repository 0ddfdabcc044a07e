# Under quarantine, a dispute over a bundle left no evidence and no line in the log

**How it showed.** Two of four validators computed one leg of a bundle otherwise. `status` showed a dispute without a height or a file, until the bundle expired. In five of seven runs no validator saved evidence or logged the alarm.

**Found by.** A tester of the operator's tools, with real processes.

**Cause.** A node looked for the disputed step twice a second. Under quarantine the next round commits without the bundle, which drops that step, mostly before the next look. A single stays queued, and so does its step.

**Tried in vain.** The first fix only looked once more, just before a copy moved to the next height. But reports wait 10 ms to share a message, and on a fast network a failed round and the next take less.
The height was decided before any node knew of the dispute, and in four of five runs there was still no evidence. The test had passed because it waited for the reports. Another tester of the operator's tools found that, with real processes.

**Fix.** Under quarantine a node looks just before its copy moves to the next height. It then copies the legs that the height has left out, with the steps before them and their base, unless their result has a quorum.
The alarm looks among those copies too. They go once the result has a quorum, or after 10 s. They hold no version in the application, and no result or vote depends on them or on the alarm.

**Cost.** Only under quarantine: one pass over the tally and the finished steps for each application and height, and the memory of at most four such copies for each application.

**Limits.** A node saves nothing if it had not finished the legs when their height was decided, or if the reports reach it only after its copy of them is gone. Its `status` still shows the dispute.
`TestAQuarantinedBundleLeavesEvidenceOnANodeThatHadNotFinishedIt` shows the first, and is expected to fail.

**Still open.** The application's singles go on, and a replay starts only from the newest state, so it refuses the evidence once that has changed. The application protocol has no call that runs work on an earlier height, and none was added.
The files still hold each validator's calls and results. `TestAQuarantinedBundleCanBeReplayedAfterLaterSingles` is expected to fail.

**Tests.** `TestAQuarantinedBundleLeavesEvidence` and `TestAQuarantinedBundleLeavesEvidenceIfTheHeightCommitsBeforeTheReports`.

**A bug in the fix.** A tester of it, with real processes, had a single disputed a few seconds after the bundle. The bundle's alarm still stood, so the single, which stops its application for good, left no evidence.
A quarantined bundle's alarm now gives way to that of singles: `TestAQuarantinedBundlesAlarmGivesWayToThatOfASingle`.

**A later split.** The next tester killed a validator first, so that the single was split and not disputed. A split was looked at only while nothing was disputed, and the bundle's reports stay until 64 later ones displace them.
So the single left no evidence. A split on singles now goes before disputes that are only on bundles: `TestAQuarantinedBundlesAlarmGivesWayToASplit`.

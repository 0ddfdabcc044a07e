# After a staged power loss, trial could mount the dead file system again

**How it showed.** A random workload ended with `validator 1: exit status 1` at about the time of a `power_loss`, and the node had logged no error. Only `cp` and `sync`, which the rig runs to copy and wipe disks, could give that message,
and the rig dropped what they printed. That run's record is lost, and two runs of its seed did not repeat it. But three runs with many faults of disks all ended within 20 s, one of them in `cp`: after a power loss every file gave "input/output error".
In one the node could not start for that reason, which the rig counted as a violation of rule 6.

**Found by.** A tester of earlier fixes, with real processes.

**Cause.** The rig was wrong. A mount namespace, such as a container's, begins with a copy of every mount, and other programs on that machine made such namespaces. A copy keeps the file system alive after the rig has unmounted it.
`mount` then finds the image on its old loop device and joins the old file system, which is still shut down.

**Fix.** After an unmount the rig removes the mount point and makes it anew, which has Linux drop the copies. It mounts again only once no loop device has the image, and says so if that takes over 30 s.
An error of `cp` or `sync` now has the program's name and words. The node has not changed.

**Test.** `TestADiskComesBackAlthoughItsMountWasCopied`.

**Cost.** None.

**Left.** `e2e/disk` does the same, since `TestNoReceiptIsLostByFaultsDuringAReturn` failed so beside a run of the black-box audit. The signer's and the batch log's tests that mount images do not, so run them where nothing else makes mount namespaces. Nothing in `.ci/run` does.

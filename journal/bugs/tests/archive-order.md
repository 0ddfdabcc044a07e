# Two releases of one commit had different archives

**How it showed.** The gate's `release` stage passed at adcc67cb and failed at 63c04bc6: the two arm64 archives differed, and the Debian packages, which have the same files, did not.

**The cause.** The EVM had added a second build. GoReleaser runs builds side by side, and puts programs into an archive in the order in which they end. The failed archives were gone before anyone could list them, so this is inferred from the equal packages.

**The fix.** The archive takes only the node from the builds, and the EVM's program as a file. Files are sorted by name.

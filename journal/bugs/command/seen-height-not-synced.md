# A power loss could lower the height that the command had seen

**How it showed.** By reading: the file of a new height was not synced, and those of the older ones were removed. The next read could then be older than the last.

**Found by.** The review of b06c467, by reading the commands.

**Fix.** The file and its directories are synced before any other is removed, and before the result is printed.

**Test.** `TestASeenHeightOutlastsAPowerLoss`.

**Cost.** Five syncs for each command.

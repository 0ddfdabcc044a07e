# Terms and vouching

On 100 machines at 30,000 a second, pausing a third took the p99 to 54 s while the median machine was a third idle. Two things did it.
Each proposer had to receive and verify the height below before it built, and a build takes about half of real time, so every delay doubled. And a voter that had lost half its cores voted nil for want of signatures, which lost every round.

# Where the time goes on 100 machines

## The question

In which step of a height do 100 validators spend a receipt's wait, and is that work, a tail of slow machines, or waiting for each other?
Earlier runs had only each node's histograms, which cannot say who waited for whom. One machine cannot tell either: it carries four to seven validators at this rate,
so a quorum has no tail, and a node has six connections in place of 99.

The smallest cluster that answers it has the main job's size: 100 validators of eight cores in four regions, and eight generators. It runs `onset.json` once, through its `busy` phase,
on ee4f8228 with nothing added but [the times of each step](../../docs/run/trial.md#where-the-time-goes).

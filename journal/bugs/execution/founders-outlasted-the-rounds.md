# The founders' rows outlasted the rounds

**Found by** [`national.json` on a starved machine](../../runs/national-on-one-machine.md): four of seven launches with 100,000 founders crawled for 15 to 40 s.

**Cause.** The height that adopts the first charter opens and hashes a row for each founder, which took 0.6 to 1.8 s there. A round's waits go by the work that the waiting transactions foretell, and those were a few small votes.
So the proposer missed its deadline, round after round. After six rounds a block without the votes was decided, and the next height began again with short waits. The launch went on only when a machine happened to be quick.

**The cure.** Until a megablock announces the first charter, a node adds 10 µs for each founder with a row to the work that it expects. With 100,000 the proposer then has 3 s, and a voter 2 s for its results.
A round that goes well waits for neither. A proposer that answers the roll call and then stays silent costs 4 s in those first heights. Under 100 founders change nothing.

**The gain.** Seven validators with 153,000 founders shared a few cores of a quiet machine (AMD EPYC), under `national.json --validators 7 --rate 500 --accounts 160000 --only warmup --shorten 10`. The table counts the launches that answered 99% of the requests.

| Cores for all seven | Before | After | The p99 after, in seconds |
|---|---|---|---|
| 1 | 0 of 6 | 0 of 6 | |
| 2 | 0 of 9 | 8 of 9 | 1.3 to 20 |
| 3 | 1 of 6 | 6 of 6 | 0.6 to 10 |

So a launch is still slow where the rows take longer than the allowance, as they do with a seventh of a core for each validator.

**A first attempt** kept the allowance until the charter was applied. The next height then got the long waits too, lost its first round, and stood for 6 s. It had lost that round before as well: 1.2 s among 100 machines.
We suspect the hand-over after a slow build, but did not trace it.

**A second attempt** gave every round the allowance, and the table is of that. On a quiet machine 4 of 12 launches of `steady.json` then stood for 6 or 20 s, probably since each round that a launch loses anyway now took 6 s.
So only rounds from the third on get it. The table was not measured again. Of six launches of four validators on a busy machine, five had a p99 of at most 3.3 s, and one crawled for over 20 s as before. **So it is only partly mended,** and stays a known issue.

Two other ways were not tried. Opening the rows over several heights would change the roots of every network that has been launched. Making the tree ahead would need a second path to the same root, and the votes decide its first rows.

Test: `TestRoundsHaveTimeForTheFoundersRowsUntilTheyAreOpen`.

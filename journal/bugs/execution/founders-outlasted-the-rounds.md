# The founders' rows outlasted the rounds

**Found by** [`national.json` on a starved machine](../../runs/national-on-one-machine.md): four of seven launches with 100,000 founders crawled for 15 to 40 s.

**Cause.** The height that adopts the first charter opens and hashes a row for each founder, which took 0.6 to 1.8 s there. A round's waits go by the work that the waiting transactions foretell, and those were a few small votes.
So the proposer missed its deadline, round after round. After six rounds a block without the votes was decided, and the next height began again with short waits. The launch went on only when a machine happened to be quick.

**The cure.** Until the first charter is adopted, a node adds 10 µs for each founder with a row to the work that it expects. With 100,000 the proposer then has 3 s, and a voter 2 s for its results.
A round that goes well waits for neither. A proposer that answers the roll call and then stays silent costs 4 s in those first heights. Under 100 founders change nothing.

Two other ways were not tried. Opening the rows over several heights would change the roots of every network that has been launched. Making the tree ahead would need a second path to the same root, and the votes decide its first rows.

Test: `TestRoundsHaveTimeForTheFoundersRowsUntilTheyAreOpen`.

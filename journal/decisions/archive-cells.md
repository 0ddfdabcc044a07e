# An archive keeps changed leaves, and not nodes

**The problem.** An archive stored every new node under its hash. That took about a kilobyte for each key that a height changed, or 12 TB a day at 100,000 transactions a second.

**The decision.** It keeps what each height has changed, by range of keys. A state is cut into nested ranges with 64 children each, until a range has at most 4,000 accounts.
A cut range records its children's hashes, and the others record their entries. Now and then a range gets a cell with all that it holds. A read goes back to the last such cell in one range on each level, and checks the hashes up to the root.

| Option | Verdict |
|---|---|
| The store's own log of leaves, kept for ever | The first plan. It leads back from the newest state, so an archive would lose its past with `state/`. Its list of segments lies in memory, at about 10 GB a year. |
| That log, with a copy of the pages each day | A read at a quiet time would visit every segment up to the next copy, and the log's 4,096 fixed buckets can be crowded by ground keys. |
| Each key's versions, under the key | A proof would seek every neighbour's version: 24,000 seeks for a bucket among 100 million accounts. |
| **Cells by range, cut by weight** | Chosen. It needs nothing but itself, and no range outgrows a bound, whatever the keys. |

Those verdicts are by arithmetic. Only the last was built.

Chance decides when a cell is whole, in proportion to its size, so the writer remembers nothing across a restart. A source of chance that a sender could grind, such as the range's hash, would let it make reads long.

## Old archives

Their heights stay as nodes, and are read as before. The first start writes the saved state once as whole cells, and goes on from there. No space is given back.
`testdata/ee4f8228/archive` was written by that release, and its test crashes at every write of the first start.

## Measurements

`go test ./appkit/internal/store -run XXX -bench 'Archive$' -benchtime 300x` writes 20 s of the ledger's changes by Zipf's law, with keys and values of its sizes that do not compress. It compacts, and proves random keys at random heights.
Each is one run on a busy machine. A write is a key that a height changes.

| Flags | Store | Bytes a write | A proof, ms |
|---|---|---|---|
| `-keys 1000000 -rate 27000` | nodes | 1,163 | 0.7 |
| | whole cells take a quarter | 117 | 0.5 to 0.9 |
| | **an eighth** | **110** | 0.6 |
| `-keys 14000000 -rate 90000`, which has three levels | a quarter | 158 | 0.5 |
| | **an eighth** | **147** | 1.2 |
| `-keys 1000000 -rate 800` | a quarter | 159 | 0.9 |
| | **an eighth** | **151** | 0.6 |

The first pair's whole runs took 66 and 12 s of CPU. A height with few writes shares fewer summaries among them, so a very light load takes more for each: a lone write about 300 bytes, by arithmetic.
In 20 s few ranges have gathered their full share of cells, so proofs in an old archive will read more than these did: up to nine times a range's size on average.

The benchmark's first keys had a common prefix, and it reported 8 bytes a write for 20 million accounts. Compactions had mixed the first state with later cells, after which its blocks were worth compressing, and that saving hid the growth.

## What is left

The cells of all ranges interleave in one database, so compactions rewrite them several times. That was not measured. History itself is still neither sealed nor compressed.

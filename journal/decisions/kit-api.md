# What an author writes

## The problem

A useful application should take under 100 lines, run a transfer in about a microsecond, and leave state that a tool can print and prove without knowing the
application. Most lines in a state machine are not rules: they decode arguments, encode records, and check arithmetic.

## Records

| Option | Lines for the author | Cost |
|---|---|---|
| Raw bytes, or protobuf | a codec or a schema for each record | opaque to `megablock query`; protobuf has no canonical encoding |
| Lists of self-describing values, read by position | one for each field, twice, with a check of its kind | a slice for each read |
| Plain structs through package reflect | none | every key and record escapes to the heap |
| Plain structs, with field offsets found once by reflection | none | a few lines of `unsafe`, in `layout.go` |

The last was chosen, and only it was built. Without a store, a transfer (three arguments, two reads, two writes) took 0.42 to 0.56 µs on a quiet machine and
0.9 µs on a busy one, with two allocations: the two new values. On the real store with 100,000 accounts, on the busy machine and before hashing, a single took
about 3 µs in the ledger, exchange and names, 4.1 µs in lending, and 1.3 to 1.9 µs in the small eight. About 60% of a transfer is inside the store.

Arguments use the same mechanism, which gave something unplanned: a malformed call is told its method's signature, `want launch name:text goal:number`.
The price is that field names are in a hashed reason, so renaming one changes results, like any other change of rules.

## Errors

Rules return errors. Checked arithmetic and the meter end the method by a panic that the kit recovers. With an error from each operation, the
constant-product formula takes a dozen lines, and one ignored error mints money. The meter needs a panic anyway, to stop a loop that checks nothing.

Any other panic becomes a rejection with a fixed reason, and its value goes to the log: it can hold a memory address, or text that differs between releases of Go, and
either would split the network. A panic inside the store is not recovered, since it is local and must not become a result.

## What it does not do

The meter counts reads and writes, not instructions. A loop that touches no state is stopped by nothing but the node's deadlines, unless it calls `Charge`.
Nothing prevents an author from reading a clock; `appkittest` runs every transaction twice, which catches only what differs from one run to the next.

The eight small applications came to 62 to 95 lines each, with 341 lines of helpers shared among all twelve.

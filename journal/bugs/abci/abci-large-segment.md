# A burst of 4 MiB ended an ABCI application on gRPC for good

**How it showed.** One client sent 120 valid transactions of 100 kB. The application ended on every validator, and again after each restart.

**Found by.** The review of b06c467, with a test of the ABCI adapter, and the dense events by reading; the record does not say who found the bug of the fix.

**Cause.** A segment of up to 32 MiB became one block, and CometBFT's gRPC server takes 4 MiB. By arithmetic, a full block of dense transactions also had more events than the adapter accepts in a reply.

**Fix.** A segment becomes as many blocks as it needs, each within `max_block_bytes`, on both transports. A transaction counts 100 bytes more, which bounds a block to about 42,000 results.
Each block is in the journal before it is committed, so a copy that is killed amid a segment goes on from there. Rejecting what did not fit was tried first, and let a flood have honest transactions rejected.

**Tests.** `TestALargeSegmentDoesNotEndAnABCIApplicationOverGRPC`, `TestALargeSegmentBecomesSeveralBlocks`. The two tests of a full block's export now raise the limit, so that they still have one.

**Cost.** A full cut takes nine commits and not one, so under a flood the application also replaces its snapshots sooner. A segment's later blocks have one more number in their encoding. In return the journal's bound falls from 128 GiB to 16.

**A bug of the fix.** At first every block had that number. An upgraded adapter then refused its own journal, on every validator at once, and gave each block another hash than its peers and its history had.
Now a segment's first block is encoded as before, and a half-collected plan in the earlier format gives way to a new one: `TestTheFirstBlockOfASegmentKeepsItsEncoding`, `TestAPlanOfAnEarlierReleaseGivesWay`.

**The fix changes results, so it is an upgrade of the application.** A tester of the operator's tools, with real processes, upgraded a chain that had once had such a segment, and then emptied a disk.
The new adapter cut the old segment up, reached another root, and raised a false dissent. Nothing in history says which adapter ran a height, and the node's `rules_from` does not either, since some builds split segments and still had the earlier built-in applications.
So that upgrade takes `--rules-from`, like any other that changes results, which [the handbook](../../../docs/run/operations.md#upgrading) had failed to say. With it the same case raises no dissent, and `status` asks for the earlier program.

`TestAFullCutOfDenseEventsIsRun` stages the five million events and attributes. With the whole cut in one block, the adapter refuses the reply.

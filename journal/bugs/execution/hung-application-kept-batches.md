# A hung application kept everybody's batches in memory

**How it showed.** With one application hung in a single, 101 tiny singles that waited for it kept 100 batches of 900 kB alive on every node.

**Found by.** The review of b06c467, with a test of execution.

**Cause.** The backlog copies waiting transactions out of their batches. But a proposal had already made a step of the segment as it lay in them, and the backlog found that step and left it its old task.

**Fix.** When the backlog is set, each of its steps takes the copied task. Only the one call that hangs keeps its batches. It costs nothing.

**Test.** `TestAHungApplicationKeepsNoBatchesOfOthersInMemory`.

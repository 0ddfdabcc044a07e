# A damaged justification left a lock that nothing could release

**How it showed.** A validator that alone had seen a polka restarted with the newest file of its justification damaged. Its record kept the lock. With one other validator of four down, the height never ended.

**Found by.** The review of b06c467, by damaging files in a test.

**Cause.** The justification fell back to its older file, or was erased if the newer was short. For the record it is enough to notice a loss, but the justification must outlive it.

**Fix.** Each save of the justification goes to one file and then to the other (`durable.OpenMirrored`), and a start mends either from the other.

**Test.** `TestADamagedJustificationDoesNotHaltTheChain`, with a flipped bit, zeros and a cut.

**Cost.** A second sync for each save, which is up to two more a height, before a signature. Each file also has the value twice.

**Tried first.** Two copies within one file need no second sync, but do not survive a cut.

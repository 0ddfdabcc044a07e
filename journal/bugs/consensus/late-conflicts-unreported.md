# Conflicting signatures reached every validator, and none reported them

A key that ran in two homes signed 14 conflicting pairs in a minute. Each other validator received both halves of all, and counted none.
The second copy trailed by a height or two, and the inbox dropped its statements without comparing them.

`evidence` now keeps each validator's first statement for its last 64 positions, unchecked. Signatures are checked only when two differ, and that is charged to the sender's allowance, so a good day costs nothing.
A pair also counts once now, however often it arrives.

In three runs with real processes, each validator counted exactly the pairs that it had received. `TestEachConflictIsReportedOnceHoweverLateItsSecondHalf` fails without the change.

A deliberate equivocator can push its first statement out of those 64. Within a height CometBFT's vote sets still catch it, and a later one has no effect on any decision.
The 64 are a choice, but some bound is a limit. A key can sign any number of statements, each of which carries a signature that cannot be compressed. A node with bounded memory must drop some, and a proof needs both halves.
The equivocator then sends the second half of one that was dropped.

A proof whose file had become unreadable was forgotten at the next start, with its alarm (K104, from the known issues). The file's name says whose it is, so the alarm now stays, without a height, until a new offence replaces it. `TestAnEquivocationOutlastsTheLossOfItsProof` fails without that.

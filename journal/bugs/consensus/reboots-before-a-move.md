# Reboots at the last height before a move halted the chain

**Found by.** A model-run test of [the fix for K37](old-machine-answers-for-its-successor.md) (keys-6).

**How it showed.** Two of four rebooted at the last height before a third moved to a clean machine. They waited for an operator, although all validators ran.

**Cause.** They needed the clean machine's answer, which nobody dials until that height is decided.

**Fix.** After 15 s, five sixths of the roster that is ending suffice to recover and vote at that one height. That is safe now that a rebooted key always recovers, even if the next roster has gone on unseen.
The key writes no memo, vouches for nobody, and makes no opening at the next height. There it recovers again, with the new roster.

**Cost.** The 15 s. Such a validator may vote at a height that is long decided, but does not pass for current.

**Tests.** `TestRebootsAtTheLastHeightBeforeAMoveNeedNoOperator`. `TestAKeyThatIsAboutToRetireIsNoWitnessForItsSuccessor` guards the first fix.

# A remote signer that was restarted promptly was turned away as another signer

**How it showed.** While the chain stood, CometBFT's signer was stopped and started again at once. The node logged `another signer is connected` and hung up. That signer never dials again, so the validator had no vote until the next restart.

**Found by.** A tester of the clients and remote signers, with real processes.

**Cause.** A newcomer was refused whenever there was a current connection. A dead one is noticed only at the next signature or ping, which may be a second away.

**Fix.** The newcomer waits. It takes over if the current connection fails, and is refused once that has answered two more pings. It keeps its place among the connections that are being greeted, so those that wait are bounded as before.

**Cost.** A second signer is refused after one to two seconds, and not at once. Without `signer.key`, a stranger that is waiting can take the place of a signer that fails, as one that dialed at that moment always could.
Strangers that queue and then fall silent take that place in turn, and each doubles the time for a request, so a burst of them keeps a signer out for longer than it did. One that dialed again after each timeout could always do the same.
None gets a turn while a signer works, or at all with `signer.key`. Eight keep a signer out for over eight minutes in `TestSilentStrangersAtAnOpenPortKeepNoSignerOut`, which is expected to fail.

**Tried in vain.** On paper: to ping the current signer for each newcomer, by which strangers could have held up its signatures.

**Tests.** `TestASignerThatIsRestartedBetweenTwoPingsIsServed`, `TestANewcomerNeitherDisplacesNorHoldsUpASignerThatWorks`.

# By default a flood could keep a remote signer out

**Found by** a model that read the list of limits (K53).

**How it showed.** [A signer looks like any stranger](remote-signer-kept-out.md) until its handshake ends, so a flood from many hosts keeps out one that has never signed from its own. `signer.hosts` ends that, and was optional.

**Fix.** The node does not start if its signer's port is off loopback and `signer.hosts` is empty. The message gives the line to add.

**Cost.** Such an operator must add that line before the upgrade. 4d36357a reads it too. A flood from the listed hosts themselves is still possible.

**Test.** `TestASignersPortThatOthersCanReachNeedsHosts`.

# Idle connections kept a remote signer out

**How it showed.** With 100 idle connections to the signer's port, a signer whose key was pinned never finished its handshake, so the validator did not vote after a restart.

**Cause.** All callers queued for 16 places, of 2 s each.

**Fix.** Nobody queues. There are 1,024 places for handshakes, shared by host as the mesh's are, and when they are full the host with the most loses its oldest.

**Test.** `TestIdleConnectionsDoNotKeepAPinnedSignerOut`, with one host and with more hosts than places.

**Cost.** Up to 1,024 descriptors. A thousand hosts that each connect anew during every handshake still win, so the port needs a firewall.

**Tried in vain.** Four places to a host, which four hosts defeat.

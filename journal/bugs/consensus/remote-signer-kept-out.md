# Idle connections kept a remote signer out

**How it showed.** With 100 idle connections to the signer's port, a signer whose key was pinned never finished its handshake, so the validator did not vote after a restart.

**Found by.** The review of b06c467, with idle connections in a test; the record does not say who found that the fix ignored the limit on open files.

**Cause.** All callers queued for 16 places, of 2 s each.

**Fix.** Nobody queues. There are up to 1,024 places for handshakes, shared by host as the mesh's are, and when they are full the host with the most loses its oldest.

**Test.** `TestIdleConnectionsDoNotKeepAPinnedSignerOut`, with one host and with more hosts than places.

At first the places ignored the limit on open files, so strangers could take a node's last descriptor, which stops it. They are now a sixteenth of that limit at most: `TestStrangersAtTheRemoteSignersPortLeaveTheFileDescriptors`.

**Cost.** Up to 1,024 descriptors.

**As many hosts as places** that each connect anew during every handshake still won (K71, from the known issues). The last 16 hosts from which a signature has come now share 16 places of their own, and `signer/hosts` keeps them.
`TestNoFloodKeepsOutAHostThatHasSignedBeforeARestart` shows it, and `TestAsManyHostsAsPlacesDoNotEndASignersHandshake` is the same flood without that file.

The latter is a limit. In CometBFT's protocol a caller shows its key only in its second flight. A stranger can send the same first one and wait, so a node with any number of places must drop callers blindly once more than that arrive in a round trip.

**Tried in vain.** Four places to a host, which four hosts defeat.

# A slow name server failed commands, whatever their timeout

A model found this at 4d36357a. If looking up a node's name took 5 s, `status` failed, and at 10 s so did `tx` and `query`, even with `--timeout 60s`.

The client was the first suspect, but with a lookup of 12 s it paid after 14: its dial outlives the attempt that began it. The fault was the command's probe, which gave a node 5 s including the lookup, and whose failure ends every other command as "unreachable".
That clock now stands still during the lookup. A longer timeout for all names was rejected, since `status` would then wait 35 s for a node that hangs.

Test: `TestAProbeWaitsForTheLookupOfItsNodesName`.

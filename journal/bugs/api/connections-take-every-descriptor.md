# Idle connections could take a node's last file descriptor

**How it showed.** Under a limit of 4,096 open files, idle connections to the API made the node exit when its batch log needed a new file.

**Found by.** The review of b06c467, with idle connections to a real node.

**Cause.** The API took 4,096 connections whatever the limit. The mesh's two lobbies took 1,024 each, and the port for metrics any number.

**Fix.** They get at most a quarter of the limit, a sixteenth each, and a thirty-second. The port for metrics also closes idle connections.

**Tests.** `TestIdleConnectionsCannotTakeANodesLastFileDescriptor` and `TestStrangersAtEveryPortLeaveHalfOfTheFileDescriptors`.

**Cost.** Fewer connections under a limit of less than 16,384.

package node

import (
	"math"
	"syscall"
)

// Anyone who reaches a port can make the node hold file descriptors, and a node that cannot
// open its next file must stop. So each port gets one in so many of those that the process
// may have, which leaves over half for the node's files and its peers.
const (
	apiShare    = 4
	guestShare  = 16 // for each of the mesh's two lobbies
	adminShare  = 32
	signerShare = 16
)

// descriptors returns a share of the limit on open files, which Go has raised as far as it may.
func descriptors(share int) int {
	limit := syscall.Rlimit{Cur: 1024} // the lowest that is usual, in case the call fails
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return max(int(min(limit.Cur, math.MaxInt32))/share, 1)
}

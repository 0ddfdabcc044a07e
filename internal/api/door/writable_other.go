//go:build !linux

package door

import "net"

// TakesWrites is false, since only Linux is asked whether a socket has room.
func TakesWrites(net.Conn) bool { return false }

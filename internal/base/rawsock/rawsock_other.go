//go:build !linux || race

package rawsock

import "net"

// Wrap returns the connection as it is. The race detector must see each call, to know that a read follows its write.
func Wrap(conn net.Conn) net.Conn { return conn }

//go:build !linux

package mesh

import (
	"log/slog"
	"net"
)

// Only Linux's TCP is tuned. Elsewhere heartbeats and write deadlines must do.

func tune(net.Conn, Class) {}

func adviseOnTCP(*slog.Logger) {}

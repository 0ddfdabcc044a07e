// Package e2e tests the megablock command from outside: real processes, sockets
// and disks, at low rates. cmd/trial does the same under load.
//
// Under the race detector, the nodes and applications are built with it too.
package e2e

// Package harness lets the packages beside it test the megablock command from outside: real
// processes, sockets and disks, at low rates. cmd/trial does the same under load.
//
// Each package imports it with a dot, and calls [Main] from its TestMain. Most tests begin with
// [StartNetwork] or [NewNetwork], which make the test parallel and wait for room on the machine.
// Under -short they skip it, unless it has called [RunsInShort].
//
// Under the race detector, the nodes and applications are built with it too.
package harness

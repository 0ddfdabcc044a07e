// Package simulation runs whole networks from one seed, in fake time, and checks
// the promises at every step. It is tests only.
//
// Each node is the product's own lanes, batch log, history, catch-up and
// executor. The network, the disks, the applications and consensus are scripted.
// The seed decides the validators and their powers, every delay, loss, partition
// and crash, what the adversaries do, and the order in which goroutines run.
//
//	go test ./internal/simulation                                      a few seeds, and the planted bugs
//	go test ./internal/simulation -run Seeds -seeds 1-5000 -timeout 0  a range, on all cores
//	go test ./internal/simulation -run Seeds -seeds 17 -story -v       one seed, told event by event
//	go test ./internal/simulation -run Seeds -keep /tmp/sim            keeps the binary, which needs no Go:
//	/tmp/sim -test.run Seeds -test.v -seeds 1-100000
//
// A seed names one history for one commit: any change to the product may alter it.
//
// Go's scheduler takes no seed, so the tests build themselves again with a few
// lines of the runtime overlaid (see seeded_test.go). There a goroutine runs until
// it blocks, and only one at a time, which is why this package takes no locks.
// journal/simulation.md has the reasons, and what is left out.
package simulation

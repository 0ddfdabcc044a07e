// Package simulation runs networks from one seed, in fake time, and checks the
// promises at every step. It is tests only.
//
// Every fourth seed is a network of whole nodes: the product's own engine, signer,
// lanes, batch log, history, catch-up and executor. The others are bare: engines and
// signers alone, so that consensus meets many more faults for the same time. The
// network, the disks and the applications are scripted. The seed decides the validators
// and their powers, every delay, loss, partition and crash, what the adversaries do,
// and the order in which goroutines run.
//
//	go test ./internal/simulation                                      a few seeds, and the planted bugs
//	go test ./internal/simulation -run Seeds -seeds 1-5000 -timeout 0  a range, on all cores
//	go test ./internal/simulation -run Seeds -seeds 17 -story -v       one seed, told event by event
//	go test ./internal/simulation -run Seeds -seeds 1000000001-1000000200  1,000 amendments: see turnover_test.go
//	go test ./internal/simulation -run Seeds -keep /tmp/sim            keeps the binary, which needs no Go:
//	/tmp/sim -test.run Seeds -test.v -seeds 1-200000 -shard 3/8        one machine's share of a range
//	/tmp/sim -test.run Seeds -test.v -seeds 1-200000 -worlds whole     only whole nodes; or bare, or a theme
//
// A seed names one history for one commit: any change to the product may alter it.
//
// The parts of a world are:
//
//	storm      crashes, lost and old disks, partitions, broken applications
//	scheduler  loses, holds and reorders consensus messages until the calm
//	byzantine  proposes, votes and answers with the adversaries' keys
//	adversary  lies to lanes and executors, among whole nodes
//	author     makes its batches and megablocks, of any valid shape and size
//	pest       asks honest nodes for whatever costs them most
//	auditor    checks agreement, and that no honest key signs twice
//	lemmas     check the steps of the arguments for the promises, each as it is taken
//	retention  checks what a node prunes, and what it regains
//	oracle     checks every vote, commit, receipt and read against a serial run
//	clients    vote for amendments, some of which change the roster; write and read, and demand progress of whole nodes in the calm
//	format     has a third of the worlds of whole nodes begin with charter format 3 or 4, and a third change to it
//	keys       under format 4, has a third of the payments carry idempotency keys, which are sent again and forgotten within a storm
//	turnover   in seeds above a billion, has validators added, removed and given new keys, and an application added
//	relapse    in seeds above 500 million, or 1,500 million with turnover, rolls a key back and moves it between machines
//	oldmachine in the upper half of those, leaves machines with replaced keys running, and gives bare worlds such a format
//	flight     in the upper half of every 250 million seeds, keeps three heights in flight and strikes in their midst
//	bare       demands a decision within a bound on rounds in each calm
//
// Go's scheduler takes no seed, so the tests build themselves again with a few
// lines of the runtime overlaid (see seeded_test.go). There a goroutine runs until
// it blocks, and only one at a time, which is why this package seldom locks.
// journal/decisions/simulation.md has the reasons, and what is left out.
package simulation

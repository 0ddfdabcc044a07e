// Package pace holds the benchmark of a trial itself: whether its generator, client and
// checker keep up with a rate on eight cores.
//
//	go test ./cmd/trial/internal/pace -run - -bench . -benchtime 1x -args -rate 200000 -seconds 30
//
// No real network on the rest of a machine settles that much, so a stand-in answers, in a process
// of its own. It checks no signature and keeps no trie, so the only reads are those of roots.
package pace

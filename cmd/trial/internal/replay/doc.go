// Package replay holds the benchmark of a replay: a node and its twelve
// application processes go from the genesis through a chain of full megablocks.
//
//	taskset -c 0-3 go test ./cmd/trial/internal/replay -run - -bench Replay -benchtime 1x
//
// It needs about 8 GB of disk. Making the chain takes longer than replaying it, so
// -args -chain DIR keeps it for the next run.
//
// BenchmarkBuild times the serial path of a height, and BenchmarkFlood the rate that a proposer
// carries while it receives the next cut. BenchmarkFloor times the parts from
// which the floors of a transaction's cost are computed.
package replay

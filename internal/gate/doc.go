//go:build linux

// Command gate is the program behind .ci/run. It finds every test in the repository, builds each
// package's tests once, and runs them from one queue, each in its own process and the longest first.
//
// # Classes
//
// A test that watches a real clock fails if other work takes its cores, while a test in fake time only
// gets slower. So each test has a class, which decides where it runs:
//
//   - compute: it runs on any core, but only while no other class wants that core. This is the class of
//     a test that calls synctest.Test, itself or through functions.
//   - disk: it writes gigabytes, so few run at once. This is the class of a test that calls harness.TakeDisk.
//   - quiet: it runs at the end, on cores that nothing else uses. A test has to ask for this class.
//   - clock: it runs in a pool of cores that admits only as much work as it can carry. This is the class
//     of every other test.
//
// A test that cannot reach testing.Short is quick, and go test -short runs it in full. The queue runs
// all the others, and any test of which go test -short has skipped a part.
//
// # Directives
//
// Most tests need none. A directive stands in the comment of a test or benchmark. Above the package
// clause of a test file, it holds for each of the package's tests that does not give its own.
//
//	//gate:class quiet     the class, if the rules above give the wrong one
//	//gate:cores 8         how many cores the test keeps busy, or gets for itself if it is quiet (4 by default)
//	//gate:run -long       flags for the test; with several such lines it runs once for each
//	//gate:race -amended   other flags for the run under the race detector, or "never"
//	//gate:changed DIR...  run it only in .ci/run full, and when one of these paths has changed
//
// A path has changed if it differs from the commit in .ci/last-full, which is the last that passed .ci/run full.
package main

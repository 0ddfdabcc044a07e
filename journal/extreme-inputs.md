# Random tests with extreme inputs, in the checks

Five tests in `e2e`, whose names begin with `TestExtreme`, send well-formed and rightly signed messages with extreme fields to real nodes, applications and clients.
In the checks each attacks for 5 s, and draws from the seed 1. `-extreme-time` makes them longer, and `-extreme-seed 0` takes a new seed, which each test logs.

A seed fixes the sequence of draws, but not which goroutine gets which, nor the heights that they meet. So a failure may need several runs to show again, and its log is the better evidence.

At first any alarm failed them. Under the race detector on three cores, a validator then raised the alarm that nothing commits at height 0, before the attack had begun.
The two alarms that go only by the clock are now let pass, and each test that reads the logs demands ten more heights at its end. Any other alarm, a panic or a local fault still fails it.

# Random tests with extreme inputs, in the checks

Five tests in `e2e`, whose names begin with `TestExtreme`, send well-formed and rightly signed messages with extreme fields to real nodes, applications and clients.
In the checks each attacks for 20 s, and draws from the seed 1. `-extreme-time` makes them longer, and `-extreme-seed 0` takes a new seed, which each test logs.

A seed fixes the sequence of draws, but not which goroutine gets which, nor the heights that they meet. So a failure may need several runs to show again, and its log is the better evidence.

At first any alarm failed them. Under the race detector on three cores, a validator then raised the alarm that nothing commits at height 0, before the attack had begun.
So that alarm is let pass in what was logged before the attack. The alarm of a split is younger than these tests, and is let pass throughout: a liar and one slow validator rightly raise it. Any other alarm, a panic or a local fault fails a test whenever it came, and each test that reads the logs demands ten more heights at its end.

For a while the alarm of a stall was let pass throughout, and an attack took 5 s. An input that stalled the chain for as long as it was sent would then have gone unseen, since the alarm itself takes 5 s. Do not shorten the attacks below several times that.

Once validators asked followers too, the faulty follower came to falsify votes and certificates, and its lack of a key and a seat now and then ended the whole test binary. It now forges them.

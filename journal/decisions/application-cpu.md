# The applications' CPU

**The problem.** On `steady.json` a validator's twelve applications took 18 to 19 µs a transaction, against a floor of 4.
`perf` put two fifths of that in the fixed costs of about 400 calls a second: gRPC, Go's scheduler and its monitor thread.

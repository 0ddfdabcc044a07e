# What a transaction costs, after the vector verifier

## Each change by itself

Times are µs of CPU, on an Intel Xeon with IFMA whose cores were crowded, so compare them only within a row.

| Change | Before | After | Measured by |
|---|---|---|---|
| Tables that prefetch, for watches and for what is in flight | 0.80, 0.99, 1.01 | 0.41, 0.40, 0.35 | `BenchmarkLife`, for each table. Only the entry validator has them. |
| The lanes' index on the same table, which deleted its own | 0.07, 0.07, 0.08 | 0.14, 0.14, 0.14 | `BenchmarkIndex`. That **loses** a third of a percent of a validator, and was accepted for having one table. |
| Groups three times as large, with AVX2 | 11.1, 10.9 | 9.1, 9.7 | `BenchmarkOneOf100` at 100,000 a second. The wait from a cut to its check went from 16 and 11 ms to 29 and 21. |
| The same with IFMA | 5.0, 5.3 | 5.3, 5.8 | The same, so IFMA keeps the small groups. |

Since large groups lengthen a vote's wait, a node takes them only while over half of its cores are busy.

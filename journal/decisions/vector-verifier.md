# Checking signatures in eight lanes

## The problem

Signatures were a validator's largest cost: 7 to 9 of the 28 to 32 µs that a transaction took, and 14 at its entry. They were also why a voter that was behind [took others' word for them](owed-signatures.md), which let over a third commit a forgery.
No Go library has a verifier for AVX-512 IFMA, and curve25519-voi has declined one. So this is cryptography of our own, which we had [avoided until now](signatures.md). All of it is model-written, and model-reviewed.

## The design

The bucket method is usually vectorised across points, which needs sorting so that no two lanes hit one bucket. Here each lane takes one *window* of the same point, so lanes cannot collide. Square roots go eight at a time, and with IFMA so does SHA-512.
Two generators write the assembly. The package's documentation has the bounds on every limb.

## Figures

µs a signature with skewed senders, without hints / with them. The AMD columns are of the prototype, whose assembly is the same byte for byte: Zen 5 has medians of three runs, and Zen 3 one run on a quiet machine without IFMA.
The Intel columns are one run of `BenchmarkVerify` in thread time, on a Xeon with a load of about 100 on 32 cores, where one signature alone took 75 µs. Compare ratios.

| Group | Zen 5: library | AVX2 | IFMA | Zen 3: library | AVX2 | Intel: library | AVX2 | IFMA |
|---|---|---|---|---|---|---|---|---|
| 16 | | | | | | 36 / 30 | 47 / 38 | 13 / 12 |
| 64 | 18.6 / 13.8 | 11.8 / 9.2 | 2.9 / 2.4 | 23.2 / 15.9 | 11.4 / 9.0 | 32 / 27 | 24 / 21 | 7.6 / 6.3 |
| 256 | 14.5 / 10.0 | 7.9 / 5.7 | 2.1 / 1.7 | 19.9 / 10.7 | 8.6 / 5.9 | 24 / 17 | 17 / 13 | 5.9 / 4.1 |
| 1,024 | 12.6 / 7.1 | 6.1 / 4.1 | 1.6 / 1.2 | 17.1 / 9.8 | 6.8 / 4.4 | 19 / 14 | 12 / 9.3 | 4.7 / 2.6 |
| 4,096 | 12.7 / 6.3 | 5.2 / 3.3 | 1.6 / 1.1 | 14.5 / 6.6 | 5.2 / 3.4 | 17 / 12 | 11 / 7.2 | 3.8 / 2.4 |
| 256, 5% bad | 33 | 36 | 19 | | | 70 | 82 | 57 |

An equation has a fixed cost of about six single checks with AVX2, and under two with IFMA. Smaller groups than eight and two therefore go to the library one by one. Between four and twenty, AVX2 is slower than the library's group was. That only happens on an idle node, and was not worth keeping two kinds of group in each worker.

**The table of proven claims** costs 0.45 µs a transaction, which is over a quarter of a check with IFMA. Vector verifiers now skip it for plain transactions. So a plain transaction that a client has sent to two validators is checked twice. Signatures that several transactions share are still remembered.

**Hints** save 2 to 2.4 µs with AVX2, and 0.4 with IFMA on Zen 5, for a quarter more bytes. So such a validator declines them. On the crowded Intel machine they saved 2 µs even with IFMA. So the choice now follows a measurement at the start: decoding a point took that machine 1.0 µs, and 0.3 with its hint.

## Guards

| Danger | Guard | What lost |
|---|---|---|
| A false rejection blames an honest lane, or refuses a client. | The failing group is halved down to one claim, which the library checks alone. If the library accepts it, the worker changes to the library. | Checking the whole group again with the library would make a forger's batch cost more than it did before. Halving costs one more vector pass. |
| A false acceptance lets one kind of processor commit a forgery. | The tests ask the groups directly, since the verifier hides rejections. Limbs are tested at their bounds in the field *and* in the formulas for points, which random points never reach. | Sampling accepted signatures with the library would catch only a fault that is common, which the test at the start catches too. |
| The processor or hypervisor runs the instructions wrongly. | A test of 160 signatures at the start, with six kinds of wrong one | |
| A collection waits for the assembly, which cannot be interrupted. | A call takes at most 256 terms. The prototype's took up to 8,000. | |
| Seeds of the simulation differ by machine. | The lanes use the library unless the node names a variant. | |

The prototype took the variant from a global variable, so one process could test only one. It is now a value.

## Fuzzing

`FuzzEveryVariantAgreesWithTheLibrary` ran for 32 minutes on two cores at nice 19, with both variants, and found no difference in 815,000 inputs. That was two runs. The first ended after 13 minutes because we paused it and Go's watchdog took that for a hang. The input that it saved passes.

It then ran for 61 minutes without a break on one core, with both variants, and found no difference in 601,175 inputs.

## In a network

`trial run --edge-signatures` gives the validators IFMA, AVX2 and the library in turn. Seven in eight of the right signatures then have a part of small order in their R, and a few have nothing else, also in unreduced encodings. The forgeries have an unreduced s, an R off the curve or of small order, or a wrong bit.
Four validators took 6,000 a second for 40 s, of which a tenth was invalid, while one of them injected invalid transactions for the second half. All 216,631 valid ones were settled, and the checker found no violation. That was one run.

## What is not done

A second model has [derived the bounds again](../runs/vector-bounds.md), but no person has. arm64 keeps the library.

# A second proof of the vector verifier's bounds

[The vector verifier](../decisions/vector-verifier.md) is our own arithmetic, and an overflow in it could make two validators differ on a signature. Random tests almost never reach a limb's largest value.
So a reader who wrote none of it derived the bounds again, from the generators at 2a058bf0 and not from the package's documentation. That reader is a model too, and no outside firm has audited the code.

## Method

Every operation but a subtraction is monotone in its operands, and a subtraction adds a multiple of p first. So it is enough to carry each limb's upper bound through the operations in the generators' order, in exact integers, and to check at each step that:

- an operand fits what the multiplier reads, which is 52 bits with IFMA and 32 with AVX2;
- no sum exceeds its lane;
- no limb that is subtracted exceeds that limb of the multiple of p.

The inputs were the largest that a carry can leave. The paths were a product, a square, the two additions of points and the doubling. Each ends within the bounds that it assumed, so the bounds hold for any sequence of them.

## Result

All of the documented bounds hold.

| Quantity | Largest | Limit |
|---|---|---|
| IFMA: a carried limb, less 2^51 | 2^17.25 | 2^18 |
| IFMA: a product's limb | 2^58.96 | 2^59, and what is added before subtracting it is 2.06 times as large |
| IFMA: any sum before a carry | 2^61.30 | 2^64 |
| AVX2: an operand times 19 | 2^31.85 | 2^32 |
| AVX2: an operand that is doubled or quadrupled | 2^28.33 | 2^32 |
| AVX2: a column with its carry | 2^62.88 | 2^64 |
| AVX2: a result's limb, over 2 to its width | 1.0001 | 1.01 |

The least margin is in AVX2's factor of 19, where one more addition to a second operand would overflow. `products` keeps F, the largest, as the first operand for that reason.

By reading, these also hold: a key's scalar fits its 704 bits, its reduction leaves a positive number under 2^254, a digit of -128 has a bucket, no subtraction overwrites its second operand, and a product may overwrite either of its own.

This does not cover the shuffles between buckets and registers, or SHA-512. Neither has a rare case that turns on the size of a value, so they are left to the comparisons with the library.

# Charter format 3

Several bugs can be mended only by changing a result of ordering, and even a rejection's words are in a root. An old chain must replay, so each such change goes behind the format of the charter in force.
A halt height could not carry them, since a replay would not know it.

The format should change once. **It is incomplete, so no real network can reach it:** `set format 3` is rejected in the old words, and such a charter does not parse. Tests open both through package `unreleased`.
`adopt` goes on writing format 2, or every old chain's first charter would change.

| Rule | Mends | State |
|---|---|---|
| `rotate` takes no consensus key that the roster has. | Two rotations in one transaction change only the node key, which clients do not notice (K65). | Built |
| Above 2^63, a reference lies at most 2^20 above the account's highest. | A key can leave its successors no reference (leads-5). Smaller numbers stay free, so that times can serve as references. | Built |
| The free row legs of a node key, an operator or the council have a ration of their own. | One validator has others' changes of keys refused (leads-7). | Built |
| A config has at most 64 levels. | The bound is now that of Go's library (door-1). | Built |
| `rotate` moves the node key's rate, and `add` gives one. | New keys cannot pay for due work (apps-3). It needs the next rule, or an operator could name another's account and take its rate. | Built |
| A holding of an issued asset has a price. | A stranger can use up an issuer's 1,024 (apps-9). | Not built |
| New keys prove that someone holds them. | consensus-4 | Not built |
| A new council must accept. | outside-12 | Not built |
| A result says whether it used its reference, and bought a row. | clients-10, leads-4 | Not built |
| A charter has the hashes of configs. | stress-1 | Not built |
| A leg tells its application whether it has bought growth. | K68 | Not built |
| A new network starts with it, and `status` asks an old one for the motion. | | Not built |

Each test in `internal/rules/order/format3_test.go` that is marked as a known bug shows it under format 2, and its absence under format 3.
`TestNodeLegsOfFormat2KeepTheirResults` orders nearly 9,000 random transactions of node legs, and compares the roots with those that 5083a1bd computes.

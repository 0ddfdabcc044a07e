# New tests of 5083a1bd, and tests of the fixes that followed

All are model-run, on real processes on one crowded machine, by testers that wrote none of the code. Each ran for 15 to 35 minutes.

## Of 5083a1bd

| Part | New finds | The worst | Not tried |
|---|---|---|---|
| The core, with a record of requests checked against the promises (core-1 to 5) | 5 | An application that never returns after an upgrade | Over 700 transactions a second, `move` and `remove`, Byzantine validators |
| Clients and connectors (connectors-1 to 11) | 11 | A sponsor seals away its own money | PostgreSQL, TLS in a browser |
| The operator's tools (tools-1 to 11) | 11 | `amend --dry-run` casts the vote | Remote signers, the unit, the containers, disks whose reads hang |

In six runs under faults, `history --follow` and TypeScript's `subscribe` each differed from the receipts once, at the last comparison. That looked like lag, and was not proven to be.

## Of the fixes

| Fixes | Finds | Outcome |
|---|---|---|
| Rules, followers, `comet-rpc` (gate) | 4, all caused by fixes; one was a leak | Three are mended. A follower with a pass is out during a rolling upgrade, so the upgrade takes a halt. |
| Clients and books (payer) | 8, two caused by fixes | Seven are mended. A repeated vote's exit status (payer-5) was changed in part, and its script still fails. |
| Signing (keys) | 7; two were double signatures | Six are mended. keys-6 is a new halt, and a known issue. |
| History (vault) | 6, five caused by fixes | Five are mended, and one became an upgrade step. |
| Applications (tenant) | 4, all caused by fixes; one lost state | One is mended. The fix behind the other three was undone. |

The mends of these finds were checked by their scripts, and had no further tester. Many fixes of the less grave bugs had no tester either.

## Left unexplained, or not run

- Of the audit, only the network `market` ran. See [the reading of the changed tests](changed-tests-after-5083a1bd.md).
- The simulation runs without the guard against stale time. With it, seed 360 of 400 failed a check of retention, for a cause that nobody has sought.
- By reading, that guard misses a second halt within 16 heights of the first.
- `comet-rpc` sees no codespace, so it takes any module's code 32 for a wrong sequence.

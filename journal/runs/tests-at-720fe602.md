# Tests at 720fe602, and of the fixes after it

All were model-run, on real processes and a crowded machine. 720fe602 was the first commit whose networks had charter format 3. That format changed again before its release.

## Three tests of an hour each

| Part | Finds | What held |
|---|---|---|
| The core | tally-1 to 7 | Seven records at light load: 15,266 heights, 193 faults, 104 amendments. No bundle was split, no receipt changed, and no key signed twice. |
| Clients and connectors | quay-1 to 8. quay-1 is tally-1. | 2,304 payments beside 7,303 lies. The books' load, twice, with no difference in 24,028 receipts. |
| The operator's tools | spanner-1 to 9, and 2b | Upgrades from be37683 and 5083a1bd through `set format 3`, with wipes and a late archive. |

The core's records were checked against 215 promises: 85 were kept, 19 broken, and 111 got no verdict. Three of the 19 are broken only by their letter, where a document had been narrowed (P128, P142, P192).
Its checker is that of [the last test](tests-at-35f00689.md). Of the six changes made then, three were too wide and were tightened, and one excuses P192. It was changed in five more places after its own records failed, and nobody has checked those.

spanner-5 was not changed: a `config.toml` that is cut between two members has the same bytes as one that revokes the second. spanner-7 and the web page's part of quay-5 are open.

Only read, and not followed up: `set council` of the present council, at the height of an `accept`, may make the old council the nominee.

## Two tests of the fixes, from 89f9b404 on

| Part | Finds | Not tried |
|---|---|---|
| Signing, format 3 and loss | mallet-1 to 4. No halt or second signature in 183 episodes. | A lying validator, which the fence is for. A failed write under the inventory. A fence during a change of keys. |
| Clients and applications | plumb-1 to 3, of which 1 and 3 came with a fix | The kit's fixes in a program of one's own, lots and deals, forgetting under rules 3, several void amendments. |

All seven are mended. The testers saw that for all but mallet-3 and 4. Nobody has tried to break those mends, the leap in parts, or the renewal of passes.

Each seen once, at a load of over 100, and not explained: a stall of 5 s with one remote signer killed, and a launch of four validators that was not ready in a minute.

## The audit failed at 720fe602

It had six cores of a crowded machine, and ran whole:
`FAIL broken=P9,P25,P62,P104 kept=90/94 accepted=P9,P25 faults=134 skipped=0 unstaged=0 violations=10 lies_caught=135/135 seconds=1165`.

- P62 was [a bug](../bugs/api/few-heights-behind-passed-for-current.md).
- P104: four submissions beside a flood were refused by a full lane, while a height took a second. That is the known issue of starved machines.
- P2 and P10, which broke at 35f00689, did not break again, and stay unexplained.

Its new network, `amended`, passed alone on 720fe602 with that bug's fix, once two mistakes in its own choice of nodes were mended. The whole audit has not run since.

## The end-to-end suites on amended networks

`go test ./e2e/... -amended` ran in two parts, at ec554529 and just after 89f9b404, without `e2e/manual`. Of 299 tests, 258 passed, 29 failed and 12 were skipped. 192 had their network amended. The rest start only some validators, or have settings that the harness cannot amend under.

One failure was [a bug](../bugs/node/full-disk-outlasted-its-cause.md): a full validator served no links to an archive that had missed its change of keys.
One was a bug that has nothing to do with amendments, and is mended: the engine waited for history's lock file.
In `TestNoReceiptIsLostByFaultsDuringAReturn`, a client called a certificate invalid when its only node lost power. Probably it could not fetch the links. That was not followed up.

The other failures that were read come from the test: it makes a pass, a twin or an indexer from the genesis before the start, counts motions or powers from a new chain, or expects wiped nodes with replaced keys to meet without a charter. About ten were judged by their message alone.
The built-in applications that hold money at the start cannot be installed, so they stay in the genesis. The audit's network amends no address, application or schema.

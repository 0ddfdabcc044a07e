# Bundles: a transcript, found by passes and verified in one call

The transcript and its check stand. [Scouting](scouting.md) has since changed how the passes guess, and [the scheduler](scheduler.md) how their windows are chosen.

## The problem

A bundle's legs run in different processes, each leg needs the purse that the one before left, and a late
rejection must undo the earlier legs. Tidewater sends 1,800 such bundles a second, nearly all through a few
pools. The project's earlier research put a call between two processes at 60 to 180 µs on an idle machine, so
the obvious way, one call a leg, would take a third of a second to a whole second of every second, on every
validator, before the vote.

## Prior work

- **Sui's programmable transaction blocks** and **Radix's worktop** pass results from call to call and demand that
  nothing is left over. That is the purse. Move's *hot potato*, a value that only its issuer can consume, is the obligation.
- **AggLayer's pessimistic proof** stops a chain from withdrawing more than it received. That is the holdings.
- **EIP-7928** commits a block to its intermediate values, so that dependent transactions verify in parallel, and
  **Prophet** has untrusted parties pre-execute cross-shard transactions for others to verify. That is the transcript.
- **Block-STM** guesses and revalidates toward a fixed order. The passes do so with purses in place of read sets.

## Options

| Option | Why it lost, or won |
|---|---|
| Two-phase commit between applications (Canton, Chainspace, GPACT) | A second commit point under consensus, with locks that outlive a crash. We allow only one commit point. |
| Simulate, then abort on conflict (Fabric, Aria) | One hot pool turns into mass failures. |
| The node owns all state (Fabric, Avalanche) | Every read of a leg crosses a socket, or applications stop being separate programs. |
| One call a leg | Built, as the baseline of the benchmark below. |
| **A transcript, found by passes** | Chosen. |

`go test ./internal/execute -run '^$' -bench Bundles` sends 1,800 borrow-swap-repay bundles through one pair of
pools, with the exchange and the lending application in processes of their own. It checks that both ways give the
same transcript, and that the transcript verifies.

On a four-core virtual machine, the mean of three runs:

| Traffic | Aborts | One call a leg | Passes | Gain | Verifying, in 2 calls |
|---|---|---|---|---|---|
| None fails | 0 | 1,311 ms | 38 ms, 9 passes | 35 times | 20 ms |
| A fifth fail in the last leg | 347 | 1,173 ms | 68 ms, 18 passes | 17 times | 20 ms |
| The last leg fails by the pool's price | 674 | 1,201 ms | 99 ms, 38 passes | 12 times | 19 ms |

A call turned out to cost 230 µs, not 60 to 180, so one call a leg could not keep up at all. The guess about the
third case was wrong the other way: the toy model needed 1,300 passes for it, because there every bundle's limit sat
at the very price. With limits spread over the range that the price moves through, few outcomes flip.

## What had to be added to the idea

**Placeholders are not evidence.** The first guess for every purse is empty, which settles a bundle whose legs are
independent in a single pass. But a swap given an empty purse rejects, and believing that would make the next pass
drop the later legs. So a guess records how many of its purses were ever seen, and a leg that ran on one never seen
is ignored unless the placeholder turned out right. A leg that ran on a purse that was seen but is now out of date
*is* believed: a bundle that fails with a slightly stale amount nearly always fails with the fresh one too.

[scouting.md](scouting.md) has since replaced most runs on placeholders.

**The window does not slide.** The earlier toy model topped the window up as bundles settled. Then aborts are
discovered in every pass, and each one spoils the purses behind it. Here a window is finished before the next opens,
so all its aborts are found together. It starts at 512 bundles of three legs, doubles when it settles within eight passes, and
otherwise shrinks to what those passes did settle.

**An application whose items did not change is not called again.** The small applications usually run once.

**The proposer verifies itself.** After the passes it runs the transcript once more, through the same code as a
verifier. That costs one pass more, and means that a bug in the resolver can lose a round but cannot propose a
false transcript. The verifiers start on the same work at the same moment, from a notice.

**The node's own aborts are derived, not claimed.** The transcript holds the purse after every accepted leg, also the
leg that overdrew its holdings. A verifier derives the outcome from those purses and compares it, word for word.

## What is still weak

Bundles whose outcome turns on the one just before them settle about one for every two passes, whatever the window.
We thought that such traffic would starve nothing, and were wrong: [turns.md](turns.md).

## Not built

Streaming settled prefixes to verifiers while the passes go on. The whole transcript for a second is 106 to 139 KB,
and goes out before the proposer's last pass and its signing, which hides most of its way already.

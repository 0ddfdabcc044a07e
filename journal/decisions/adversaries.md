# Adversaries, and what they broke

The client's four draws have since been replaced by [routing](client-routing.md) and [surveys](client-survey.md), the doubting of lanes by [polls](polls.md), and the retries of costly bundles by [the scheduler](scheduler.md).

## How to build one

1. **A second implementation that speaks the protocol.** It can do anything, but must first do everything that a validator does,
   and cannot become honest again when a fault ends.
2. **Switches inside the node.** The strongest, and it puts attacks into the product.
3. **Decorators around an honest node**: its network, its chain and its HTTP handler. This is the choice. The node inside
   never knows, so there is nothing to repair afterwards.

The third seemed too weak for valid but hostile proposals, which need real roots. It is not: hide batches from the node
inside, or feed it forged ones, and it computes the roots itself. What it cannot do is pick an arbitrary cut.

A liar that forges all the time is harmless, since the client catches the first forgery and avoids it for 10 s. The same goes for a
withholder that always starves the same peers. So each mode changes tactics every 4 s, and `lie` mostly says what cannot be disproved.

## Runs

`workloads/byzantine.json`, on one machine that was busy with other work. The p99 is in ms, after each phase's first 10 s.

| Validators (Byzantine) | Requests a second | Fixes below | equivocate | withhold | inject | lie | Longest gap |
|---|---|---|---|---|---|---|---|
| limit | | | 8,000 | 16,000 | 8,000 | 8,000 | 12,000 |
| 4 (1) | 2,000 | no | 1,700 | 5,250 | 4,780 | 4,120 | 2,518 |
| 7 (2) | 2,000 | no | 2,290 | 7,250 | 7,850 | 6,050 | 2,357 |
| 16 (5) | 1,000 | no | not run | not run | **11,300** | not run | 2,369 |
| 16 (5) | 1,000 | yes, with three draws | 2,640 | 6,150 | 5,400 | 4,140 | 2,662 |
| 7 (2) | 2,000 | yes | 2,090 | 5,100 | 4,860 | 4,360 | 2,370 |

No run broke a standing rule. Two more ended as "not run": one at 30,000 a second, whose generator was starved of CPU, and one
during which the machine ran out of memory.

## The cheapest attack is to admit and drop

The guess was that wasted rounds would set the p99. They hardly matter: no gap reached 3 s. What set it was that a Byzantine lane,
full of junk, swallowed its own clients' transactions. No reply shows that, so the client did not avoid the validator. With a third
of the endpoints doing so, 3.7% of requests meet three in a row, and wait 9 s. Four validators hide this, because a retry never goes back
to the same one.

| Option | Share of retries that meet another swallower | Trouble |
|---|---|---|
| Draw evenly | 1 in 3 | The above. |
| Avoid a late endpoint for 10 s | about none | One stall makes every endpoint late, and the client then waits with nobody to ask. |
| Retry sooner, or send to two | 1 in 3, or 1 in 9 | More load just when the network is slow. |
| Of three draws, the one that failed longest ago | 1 in 27 | 1.2% of requests would need two retries, which is just inside the p99. |
| **Of four draws** | 1 in 81 | After a stall, one endpoint may get four times its share of retries. |

The shares are arithmetic. First attempts stay even, so a slandered endpoint is never starved.

## Found by reading

- **Holes.** A proposer could order every other batch of a lane. An honest cut takes four pieces of a lane, oldest first, so 100 holes
  would have held new batches up for 25 heights. Letting honest cuts take any number would let a forked lane swell every manifest.
  Instead a cut with more than four runs of one lane is invalid.
- **Hints from the future.** A bundle that overran is tried again 1, 2, 4, 8… heights after the hint. A hint planted 33 heights before its bundle
  existed made it wait 31. The adversary plants them blindly, and each of the three runs before the fix had one bundle expire; the two after had none. Such hints are now ignored.
- **Forged tallies.** A stalled node asks a peer for votes, and passed up to ten for each validator straight to the state machine, which
  checks them one by one and cannot say who brought them. One junk vote from a far height made a node ask its sender 20 times a second, for ever.
  Relayed votes are now checked first, a forger is left alone for 10 s, and so for 2 s is a peer that cannot back the height that it claims.
- **Junk as a witness.** That same junk vote was shown to its sender at its next start, as the last thing that it had signed. It took every
  peer for a forger, and would never have voted again.
- **Two blocks with one hash** crash CometBFT; see [consensus-engine.md](consensus-engine.md). `equivocate` sends both known kinds.

## Twins

Running one key twice turned out to be a poor way to equivocate. A node votes only after a quorum has answered it, and peers dial
only one address, so a second copy is mute until somebody is pointed at it. A copy that sees the other's signature in a certificate abstains.
So the test of twins checks that they are noticed and that the books hold. The alarm is tested with a stolen key and no signer.

## Not tried

- A hundred validators. By arithmetic, the worst case there is a third withholding from just too few peers to put their lanes in doubt:
  33 validators then fetch 2 MB each from the proposer at every height, which at its limit of 128 MB/s may cost the first round.
- A Byzantine third that fills its lanes with valid transactions. Nothing tells those from load; see [docs/design/security.md](../../docs/design/security.md).
- Attacks timed against particular rounds and locks. Those rest on CometBFT's algorithm, which is unchanged.

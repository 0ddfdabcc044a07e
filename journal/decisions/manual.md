# The manual: mechanisms and limits, and not every rule of the code

## The problem

The README and `docs/` had 314 KB, against a limit of 250. Each feature had been added to them separately, so limits stood in up to three places, and the design pages followed the code rule by rule.
Some statements had become false: that there are no fees, that the issuer's key cannot be replaced, that withholding is blamed, that every genesis has full tills, and that the web page verifies nothing. The error `UNFUNDED` was missing.

## The options

| Option | Result |
|---|---|
| Denser sentences | Rejected. That is how the pages had become hard to follow. |
| Replace `applications.md` (25 KB) by the schemas | Rejected. A schema has names and types, and none of the rules. Two independent models are written from that page, and a test reads its tables. |
| Keep what a user or operator acts on, once, and leave tuning constants to the code | Chosen. |

| Pages | Before, KB | After, KB | What went |
|---|---|---|---|
| Operations | 43.1 | 29.9 | How the node detects each condition; the applications' variables, which the protocol has |
| API, bounds, peers, the Go client | 39.2 | 23.0 | Repeated limits, the accounting of the API's budget, the layout of single messages |
| Rounds, scheduling, blame, catching up | 25.2 | 13.5 | The finer rules and their constants |
| Trials | 18.0 | 9.8 | Flags and report fields, which `--help` and the code describe |
| ABCI, the application protocol | 27.7 | 20.9 | The adapter's inner steps; the table of `conform`'s checks, which repeated the protocol |
| Architecture, security | 20.6 | 15.2 | The list of small packages; repeats of the known issues |

Older entries that say "the page has the rules" mean its longer version, which `git show c404755e:docs/design/rounds.md` and the like print.

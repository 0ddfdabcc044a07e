# Guides and alerts

## Keeping the guides true

A guide goes stale without anybody noticing, since those who change the code no longer need it.

| Option | Chosen? |
|---|---|
| Tests that do what the guide does | No: the two drift apart. |
| Guides generated from scripts | No: one more step, and prose inside comments. |
| Tests that run the guide's own blocks | Yes. A `sh` block runs, a `text` block must be in its output, and code must be an excerpt from an example that builds. |

The operators' handbook speaks of four machines and of systemd, so its test stands in for both and runs the unit's `ExecStart`
itself. The unit is installed under a temporary root and verified there, but has never run under a live systemd. With one
deliberate mistake in each of the two guides, the unit, the rules and the dashboard, all five tests failed.

The JavaScript client was written from `encoding.md` and `api.md`, and its first bundle applied. The one thing that it needed from
elsewhere was the form of a key file.

## Alerts

Whether a validator votes could be guessed from the gap between its height and the last that it signed, but a follower has the same gap
for ever. So the node exports the verdicts that `status` shows, and a follower leaves out the one for voting.

A real Prometheus watched one of four validators: every query of the dashboard had data, and no alert fired. With two validators stopped,
`MegablockStalled` alone fired within 100 s, while `status` still said live and ready, because transactions may wait for a quorum to return.
The thresholds are judgement, not measurement. The dashboard has not been opened in Grafana.

## Found only by looking

In a terminal of 50 columns the progress bar wrapped, so each redraw left a line behind; heights of six digits would have done the same at 80.
Completion offered file names after `--from`.

# Tests at 9270abea, and of the fixes after it

All were model-run, on real processes under light load, on a crowded machine. 9270abea was never released: CI failed on [one test](../bugs/client/endless-empty-pages.md). So charter format 3 and the built-in applications' rules 3 changed once more after it.

## Three tests of about 40 minutes each

| Part | Finds | What held |
|---|---|---|
| The core | abacus-1 to 3 | Three records: 7,062 heights, 125,649 requests, 63 amendments. No bundle was split, no receipt changed, and no key signed twice. 31 episodes of fail-over and fail-back around changes of keys. |
| Clients and connectors | jetty-1 to 6 | 341 payments beside frozen and dead nodes. Invoices, lots and deals across upgrades from 5083a1bd and 6fdf59ee. |
| The operator's tools | lever-1 to 5 | 36 episodes of wipes, old copies and absences, 41 power cuts, and upgrades of a private network to format 3. |

The core's records were checked against 215 promises: 75 were kept, 7 broken, and 133 got no verdict. Three of the 7 are broken only by their letter (P128, P142, P192).
The checker is that of [the last test](tests-at-720fe602.md). It was changed in five places after its own records failed, once by loosening a rule on pages, and nobody has checked those.

Not tried: Byzantine peers, Horcrux, containers, TLS, floods, and full load.

## Tests of the fixes

| Part | Finds | Of those, brought by a fix |
|---|---|---|
| Clocks, and stints that are passed on | pendulum-1 to 5 | 1, 2 and 4 |
| Clients, references and passes | gauge-1 and 2 | Both |
| Applications and history | caliper-1 to 4 | 1, 3 and 4, and the lack of evidence in 2 |

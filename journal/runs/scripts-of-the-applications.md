# The scripts of the applications' finds, before and after

Each script of the area ran once on 5083a1bd, with applications built from that commit, and once on bdfcd563. The machine was shared, and the scripts had three cores.

| Find | 5083a1bd | bdfcd563 |
|---|---|---|
| apps-1 to apps-8, apps-11, operator-3, outside-6, outside-15, stress-3 | Shows | Gone |
| stress-4 | Did not show beside other tests. It showed in a second run, alone. | Gone |
| stress-7 | Shows: 346 MiB | Gone by the script's verdict, at 100 MiB where the documents allow 96. An earlier run had 94. |
| apps-9 | Shows | **Shows:** the payer buys no growth, which a holding beyond 1,024 [now takes](../bugs/execution/holdings-were-used-up.md). |
| apps-10 | Shows | **Not staged:** it awaits the advice that was the bug. |

The last two ran again with one change each, on 5083a1bd and 71e0e4cf. In apps-9 the payer gives `--growth 1000`. In apps-10 the operator follows the new advice if it is given. Both then show the bug before, and not after.

At 9270abea all 17 ran again, with the same verdicts. apps-9 was right, since its sender is a founder. It passes unchanged now that [founders have holdings of their own](../bugs/execution/holdings-were-used-up.md).
apps-10 cannot pass unchanged on a mended program. With the new advice it passed again.

The audit's model of rules 3 reached a real node's root after 330 calls of invoices. Neither it nor that of `trial` was run up to the point where references are forgotten.

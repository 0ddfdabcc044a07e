# A value of `-h` passed for a payment

A model-run test of the fixes after 5083a1bd gave this as a lead. `tx --from alice ledger transfer @bob USD "$amount"` with an amount of `-h` printed the help and exited with 0, which says that the payment has applied.

The parser answers that flag before any of the command's checks. A command that pays or looks a payment up now exits with 64 if it shows its help beside arguments or `--from`. It costs nothing.

Test: `TestAValueThatAsksForHelpIsNoPayment`.

# A stranger's far deadline stopped an account's index and feed

pay-1 and outside-2, found by model-run tests of 4d36357a. A stranger named bob as the party of a keyed payment with a deadline in the year 300,000. Ordering rejected it, and it entered bob's history. `index --account` on PostgreSQL, `history --json` and the web page then failed at that entry for good.

JSON ends at the year 9999, and PostgreSQL and JavaScript soon after. `format.TimeOf` now turns any later time into that year's end, wherever a sender's time is shown or stored. To refuse such times at admission would not free the readers of the history that exists.

Two more entries could end an index. One, found by reading, is a method that moves no money, with bytes after its name that are no values: its name is now read by itself. The other, which a later model-run test showed as clients-6, is a deposit of `all` under the ledger's rules 0, whose amount only its megablock shows. An index of accounts now keeps that leg without a movement, and a statement of that asset then fails its check of the balances.

Tests: `TestAnIndexTakesEveryMethodWithStrayBytesAndAnyDeadline`, `TestAHistoryShowsADeadlineThatNoDateCanHold`, `TestThePageCallsOnlyWhatItHasProvenVerified`.

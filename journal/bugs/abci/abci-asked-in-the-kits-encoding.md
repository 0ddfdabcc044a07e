# The web page took an ABCI application for one on the kit

**How it showed.** After `name=satoshi` had applied, a search for `kv name` answered "no such key", and so did a bare `Query` with `key_text`. And of a rejected Cosmos transfer, which had spent its sequence, the page said that nothing was kept.

**Found by.** A tester of the clients and connectors, with real processes and a browser.

**Cause.** `key_text` and `call_text` are turned into the kit's encoding, which for an ABCI application is another key. The page had one sentence for all rejections. The command line had been mended in both respects, and its siblings had not.

**Fix.** The API refuses both fields for a `singles_only` application. The page sends such an application the bytes themselves, as the command line does, leaves it out of an account's view, and says that a rejection may have spent a fee or a sequence.

The same tester read that the page said "no such key" whenever a named query failed, for any application. It now does so only if the query was rejected as such, and otherwise shows the error.

**Cost.** The genesis does not tell an ABCI application from one on the kit that is marked `singles_only`. A client of the latter must now encode its key itself, and on the page must write that encoding in hexadecimal.

**Tests.** `TestAnABCIApplicationIsNotAskedInTheKitsEncoding` and `TestThePageTellsTheTruthAboutAnABCIApplication`.

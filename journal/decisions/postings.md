# Postings: transfers on all cores

**The problem.** An application ran its segment on one goroutine, and the ledger has 45% of the singles. So its segment was over half of a height's serial path, on any number of cores.
Running transfers on a guess and checking their reads would fail, since under Zipf's law most of them touch an account that an earlier one has changed.

**The idea.** A transfer reads no balance. It says "take this much here, and add it there", and learns only whether that was refused. If the kit knows that, it can do all else on any core:
decode the call, check it, make the keys, find the records in memory, and later encode them.

**The design.** `appkit.NewPosting` declares a pure change to a record of numbers. A segment then takes the four steps that `appkit/host_postings.go` lists. Only the changes themselves run in order, on decoded records.
A single that reads or writes in any other way, is refused, overflows or comes near a bound on the state's size just runs again as before. So an application needs no second code path, and a mistake in judging what can be rehearsed costs only time.

| Option | Why not |
|---|---|
| A posting is a field, a debit and a credit, as in the prototype | The ledger's [digest of postings](../bugs/command/statement-lacked-rows-that-cancel.md) is no addition, and the application would need the same logic twice. |
| Write each posting's record to the draft, as the prototype did | A hot account would be decoded and encoded for each transfer, on the one goroutine. |
| One shared table of records, filled during the rehearsal | A chunk could find a record that a later chunk's thread is still reading. Shards after a barrier need no lock. |
| Apply the changes by shard too | A refused debit must undo a credit in another shard. What is left in order is mostly the digest's SHA-256, and is shorter than the exchange's segment. |
| Effects from the numbers, which would spare encoding the records in between | Two validators could then differ in their fingerprints by the way that they ran, and name the wrong transaction in a dispute. |

An application's first segment after a start runs in the old way, and shows whether it posts at all. So the others never run twice.

**The gain,** by itself: segments take 1.07 µs a transaction where they took 1.30, and a flood on 16 cores carries 396,000 a second where it carried 363,000. Those are medians of [three runs](flat-calls.md#what-each-step-gains). The CPU is the same, or 0.2 µs more.
We had hoped for 0.4 µs. By a profile, the ledger's one goroutine now has about as much to do as the exchange's. Each trade reads one of six pools, so that is serial by nature, and only its trader's record could be posted to.

**Tests.** `FuzzPostingsGiveTheResultsOfASerialRun` compares results, effects, roots and sizes with those of the same items, for singles that stray from their rehearsal in every way that we know.

# What a client believes

The rules of belief stand. The way back [after a blackout](#after-a-blackout) has since been replaced by [probes](client-routing.md).
A client now [hears a third of the power](../bugs/client/signing-by-an-old-height.md) before it signs, and a validator [refuses without a quorum's word](../bugs/consensus/stale-node-passes-for-current.md).

## The problem

A third of the validators may lie to clients. Receipts, roots and reads prove themselves. But three unprovable replies can do harm: "never ordered"
leads to paying twice, "bad signature" to giving up on a good transaction, and a huge height would make every later read fail.
These were found by going through the schema field by field. `client`'s tests have a node tell each of them.

## "It expired without being ordered"

1. **Prove it.** The node's root covers a hash chain of what each cut ordered, so the proof is every ID of a whole window: 1.8 million at Tidewater's rate, 58 MB.
   A Merkle set of IDs would make it short, and add a trie update to every transaction, 3 to 7 µs by the project's early measurements, for a rare case.
2. **Never sign anew.** Safe, but a transaction that an overload kept out past its expiry would fail for good.
3. **Believe more than a third of the power.** One of them is honest. This is the choice.

The first plan was to collect that word from ordinary retries. It cannot work: a third of 100 validators is 34, and a policy has 20 tries. So once the client has
verified a height past the expiry, it sends the bytes to all the others. They can no longer be ordered, so each reply is a receipt or a testimony, batched and without a signature check.
The client waits for that verified height also when the testimony is already enough. Otherwise its new signing would be as stale as the old.

A node that has pruned the heights in question says "pruned", never "unknown". One that knows a height settled the transaction, and has yet to run that
sub-block, says "pending" as of the height before. Both would otherwise be honest lies.

`Lookup` uses the same rule, with unary calls. A receipt takes one call, and "pending" or "unknown" takes 34 at 100 validators.
That is dear, so wait for receipts on the stream, and do not poll.

That word was unsigned at first, and "use TLS" was the answer to a forger on the path. The audit did not accept it: plain HTTP is the default, every other
answer that moves money holds without TLS, and a payee on the path could be paid once for each try. Ignoring the word of `http://` endpoints would have
turned option 3 into option 2 for most users. So a node signs its lapses with its node key, once a reply. A lapse stays true for ever, and needs no nonce.

## "Your request is wrong"

A second opinion costs a round trip, and the client can check a transaction itself, in 31 µs by the early measurements. So it does, and a node that refused a good one
is treated as a liar. At first that refusal could still come out, as the last setback of a submission that gave up, and a caller who read "bad signature" there
would sign anew while the liar held the bytes. It is now reported as a reply that does not verify. It cannot check "query rejected" or "pruned", so it asks on until a third agrees or its tries run out.
Hints such as `retry_after_ms` were not obeyed at all, since a liar chooses them. One is now [believed a step at a time](client-survey.md#refusals-with-a-time).

Two of these rules had holes. A refusal that ended a stream was not checked, and did reach the caller. And "pruned" is true of one node alone: with an archive among five endpoints,
a third of the lookups were "certain" that a receipt was gone. It is now the answer only once every endpoint in reach has given it, and is never certain.

## Named queries

At first the client checked the proofs of the reads behind a named query, and the command printed "verified: only the state that it was computed from". An attack on it
sent an invented balance with no reads at all, and got that line. Asking for at least one read would mend nothing, since the liar chooses the reads, and nothing ties them to the answer.

- **Run the query again on the proven reads.** That proves it, but needs the application's code in the client, and applications are programs in any language.
- **Ask until more than a third of the power agrees**, as `Lookup` does. That is 34 calls at 100 validators, and unsigned, so no proof without TLS.
- **Call it one node's word.** This was built first, and [has given way to the second](../bugs/client/one-node-forged-a-query.md). `Answer.Certificate` is set exactly when the value is proven, and the command prints a `verified` line for dry runs and fates too.

## Heights

Only a verified certificate raises the client's height. A liar can still offer an old one to a new client, whose first transaction then expires on
arrival. That costs time and no money: the word that it lapsed makes the client ask for the height again.

That left a hole, which the audit found: a reply without proof showed a height that the client did not keep, so the next read could be older. Keeping the
node's word would let one liar put the client beyond every honest node. So the client fetches the certificate of such a height, if it is new to it.

## When a validator should refuse

A validator cut off by a partition does not know that it is behind. If it admitted transactions, each would lose 3 s, and its admissions would keep it from being avoided.
If it refused whenever it lacked a quorum, a network without one would have all its validators avoided, and clients would come back only after it did.
So it refuses only when those whom it cannot reach are a quorum themselves. This was reasoned, not measured.

Readiness answers another question, whether to send work here, and at first it said yes without a quorum. It now says no once a node reaches no quorum *and* a megablock is
overdue. Links alone would not do: a follower keeps up through one validator.

## After a blackout

`workloads/audit/flicker.json` cuts the power of all seven validators every 5 s, for under a second. They were voting again about a second later, but a client avoids a failed
node for 10 s, had come to avoid them all, and mostly came back just as they were starting again. A client with one endpoint lost 10 s to every restart in the same way.

- **Avoid for less long.** That helps liars and paused nodes as much, at all times. Not tried.
- **Send to an avoided node when there is no other.** A real outage would then use up a request's 20 tries. Not tried.
- **Once a request finds all avoided, ask each for its status** four times a second, and take back whichever says that it is ready. This was built. A liar says so too, but only
  gets back in when nobody else was left, and is avoided again at its next lie.

| In that phase | Longest without a receipt | Receipts a second, of about 1,040 sent | p50 | p99 |
|---|---|---|---|---|
| Before | 20.1 s | 69 | 19 s | 38.6 s |
| After | 3.2 s | 1,037 | 555 ms | 6.65 s |

A request that was already waiting still slept until its next attempt was due, which was most of what remained. The client now
[probes every node that it avoids](client-routing.md), stranded or not.

## Four more ways to a wrong word

Each had a failing test first.

- **A copy of a rule drifted.** The client checked a refusal by its own list of faults, which lacked the bound on a bundle's calls. One bundle that was too large made it shun every honest node that said so, for 10 s each.
  It now calls the validators' rule.
- **An application could do the same,** by a false proof that every honest node passed on. A node now verifies a key's proof first, and calls the application unavailable if it fails.
- **The code was checked, and the hint was not.** A liar could pass a payment on, and answer `BACKLOG` with `RETRY_NEVER`, which reached the caller. That hint now stays only with the codes that are checked.
- **A read that gave up wrapped its last error,** which could be one liar's `QUERY_REJECTED`. It now keeps only the text.

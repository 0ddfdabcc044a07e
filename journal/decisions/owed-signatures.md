# Signatures that a starved voter owes

**This design has been [deleted](#deleted-after-all).** [The patch](owed-signatures.patch) restores it.

A validator that has lost half its cores votes nil, and loses every round that needs it. So it may take signatures on the word of over a third of the power.
This entry has the lanes' side: who may skip, and how the check is made up for. The code is `internal/lane/vouch.go` and `debt.go`.

## Who is behind

| Test | Verdict |
|---|---|
| The backlog's size or age | One lane of large batches would put every honest validator behind, and none would propose. |
| The age of the batch whose turn it is (the prototype) | The same, whenever the honest lanes happen to be empty. |
| Lanes of over a third of the power have a batch unchecked for 100 ms | Chosen. Lanes take turns by weight, so the faulty make only their own late. |

It lasts 3 s, and the node then has 400 ms to show that it keeps up. If its own check of a proposal ends before anybody has vouched, all may be waiting for each other, so that ends it too.
A node whose traffic is all in a few lanes is never behind by this test. It still takes the others' word once a vote has waited 100 ms for its own checks.

## Remembering the debt

A batch in the log counts as verified, so a restart would forget what is owed.

| Option | Verdict |
|---|---|
| A flag in the log's record | It changes a stored format, and finding the flags needs a scan of the log. |
| A file of its own | One more sync before each vote, on the very machine that is late. |
| A mark on each file of the log | A start would check up to 64 MB again for one batch. |
| A chain of notes in the log, headed under the zero digest | Chosen. The batches' own sync covers it, and an earlier release ignores it. |

The log spares owed files from pruning, and does not count them, or history would prune more of itself to make up for them.
The debt is paid once the node has kept up for a second, or when it is a minute old. At 4 GiB the node checks before it votes, as it used to.

## Limits

- A node that never has spare time reaches that bound after about nine minutes at 30,000 a second, and is then as late as before.
- Heights that come by catching up are still never checked.
- After a restart the node may vote for the moment that it takes to find the forgery again.

## Checking every signature again

Vouching lets over a third commit an unsigned transaction (K67). So we tried to keep only its longer waits, by having `trust` refuse. One seed, one run each, in fake time:

    go test ./internal/consensus/engine -run 'TestBadDay$' -v -day 100 -packet 500us -steal 1.2 -seconds 25 -fault paused -seed 1

| | p99, ms | Unanswered | Heights |
|---|---|---|---|
| With vouching | 4,494 | 4 | 40 |
| Every signature checked | 18,505 | 16,541 | 19 |

That is the collapse again, so vouching stays, as a limit. A forgery that has been found is now noted with the debt, and the next run accepts no cut while it looks for it again.

## Deleted after all

[The vector verifier](vector-verifier.md) made a check two to five times as cheap, so every voter now checks every signature, and a forgery takes a whole quorum. That deleted the notes in the log, its exception from pruning, the error that stopped a node for good, and two metrics.
A node that follows a decided height used to owe those checks too. It now skips them, as one that catches up always has, so a trailing validator has less to do than before.

What is lost is the voter that a quorum needs, and that cannot check the chain's rate. One run each of the scene of `TestAStarvedVoterThatIsNeededKeepsUp`, in fake time, where a third of 13 validators is paused and one other checks five times as slowly as it could, on one core of three:

| That validator's verifier | µs a signature in the rig, before the factor of five | p99, ms |
|---|---|---|
| The library, with vouching | 16 | under 2,000 |
| The library | 16 | 6,660 to 7,065 in three runs |
| AVX2 | 7.2 | 1,773 |
| IFMA | 3.6 | 423 |

The costs are the rig's old one, times the ratios that were measured on Zen 3 and Zen 5. **The second row is that test, unchanged, and it now fails its limit of 2 s.** It is marked as a known bug, which is a regression that the deletion has bought safety with. The last row is a new and easier test, `TestAStarvedVoterWithIFMAThatIsNeededKeepsUp`. At first that had been given the old name, which hid the regression until a review.
To skip the checks for the prevote and make them before the precommit would not help there: that voter's limit is its rate, and not its delay.

`starved.json`, whose needed validator has one core, often failed before, and had a p99 of 36 s in one run after the deletion. So a starved node now checks in groups of up to 4,096. By the benchmark's figures for AVX2 with hints, a signature then takes 3.4 µs, where a lane's group takes 4.4 and a vote's about 5.5. That has had no real run.

The scene with forging proposers had met its forgeries by luck, since a proposer mostly builds its cut before the rig planted one. The rig now puts one into each of an attacker's cuts.

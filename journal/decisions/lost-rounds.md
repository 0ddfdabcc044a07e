# How a third cost honest proposers their rounds

## The problem

`TestAChosenThirdCannotKeepHonestBuildersOut` failed once in CI: a faulty third had failed an honest validator's round. It usually passes, and costs 50 s a run.

That third refuses every honest block. A polka then needs all the honest prevotes, and **one honest nil precommit fails the round**, since with the faulty it is more than a third.
So every rule by which a validator gives up a wait on its own is a way in.

## Finding it

We ran the same attack on few validators for many heights, and printed each vote and ask around a failure.

| Validators | Links | Heights | Honest rounds that failed |
|---|---|---|---|
| 4, 7, 10 and 16 | Each message takes one trip. Two that are sent at one instant arrive in either order. | 22,365 | 4 |
| 10, in four regions | In order | 3,499 | 0 |

Both failures that we read were alike. The faulty had left a validator out of the height below, so it came to the proposal last. It had the others' prevotes by then, and sent its prevote and its precommit at one instant.
Where the precommit arrived first, the receiver took the prevote for one that would never come, found that no polka was possible without it, and precommitted nil.
Which came first was up to Go's scheduler, and that is what varied between runs. The failure in CI left no trace, so that it was this one is an inference.

A real link keeps its order, but it loses what is under way when it breaks, and that does the same. So the engine was wrong, and the test was right to reorder.

| Option | Verdict |
|---|---|
| Keep the test's links in order. | It would hide a fault that a lost prevote also brings about. |
| Wait for every vote that has not been seen. | One that has precommitted nil, or left the round, would be waited for in vain. |
| **Wait for the prevote of a validator that has precommitted a block.** | Chosen. That precommit says that there is a polka. A liar gains nothing, since it could as well say nothing and be waited for. |

`TestAPrevoteIsWaitedForThoughItsPrecommitHasCome` fails every time without it.

## A verdict that outlived its cause

Reading the same rule showed a second way in. The vote of an [absent](proposers.md) validator is not waited for, and a validator stayed absent until it was next called, which among 100 is some twenty heights later.
So one late answer to one caller, or one refusal while catching up, let the faulty fail each honest round in which that validator's prevote was among the last to reach that caller.
It also cost a returning validator its first turn, which was passed on the old verdict while the new call was under way.

Now whoever has not answered is called at every turn (`TestAValidatorIsTakenForAbsentOnlyUntilItAnswers`). In a calm that is nobody, and a validator whose link is down is not called.
At worst it is 33 small calls a height. Believing any recent vote instead would cost no call, but validators on slow links vote too, and every split round would wait for them.

## What held

With both mended, the same attack failed no honest round in 28,000 heights among 10 validators (with the first cure alone), nor in 8,000 among 10 and 25 when the faulty also answered no ask.

We also tried to give one honest validator a head start. The faulty let it alone decide each of their blocks, so that its wait for the next proposal ran while that proposer was a height behind,
and all claimed to be ahead, to hide whom to ask. With 7 to 100 validators that failed no honest round in over 400 such heights. **The margin is thin, and no rule guarantees it:**
in one trace the proposal came 351 ms into a wait of about 400. A validator that is left behind finds a certificate only by asking peers in turn.

## The other tests in fake time

Each of the quick ones was run 150 times on a crowded machine, and 25 with the race detector. The slower ones were run 4 to 200 times, and the two slowest twice. Two failed, once each:

| Test | Cause | Mended in |
|---|---|---|
| `TestALaterWaitForOtherValidatorsBuysALiarNoRounds` | Each attempt at a recovery cleared its obstacle before it found the same one again. For that moment the status gave the operator the wrong reason. | The engine |
| `TestAValidatorSignsNothingAtTheHeightWhereItFoundTheNetwork` | It changed two things that the voter reads, while the voter could be between them. | The test, which now lets the engine come to rest first |

Most of them vary little, because the order of proposers follows from the genesis and from who built. A change to the genesis's encoding draws them all anew, and may then fail one that needs, say, two absent proposers in a row. It would fail every time.

## Wrong guesses

- That the proposer had come too late to its height. It had proposed in time in both traces.
- That a wrong guess at the roll call is harmless unless a quorum shares it. That holds for the wait for a proposal, and not for the wait for votes.

# A validator said that it voted, and cast no vote for 15 s

With one of seven down, a rolling restart that waited for each `status --wait` stopped the chain for 15 s in two of five rollouts.

A validator that returns waits for witnesses at the two heights above the one that it finds, and the voter kept its vote for the second. That height was decided without it, and the status, which looks at the open height, said `voting`.
But votes are signed in order, and the kept one was dropped only at the next decision. If that needed this validator, it never came before the wait ended.

A vote for a decided height is now tried once, and never kept. `TestAValidatorThatSaysThatItVotesDoes` fails without that. With real processes the chain stalled in 4 of 5 tries before, and in none of 10 after.

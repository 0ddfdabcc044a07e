# Polls: taking withheld data out of the round

## The problem

On 100 validators, a third that sent its batches to only some gave a p99 of 14.5 s, against a limit of 1.5. A batch stayed in the cuts until over a third of the power lacked it,
and the faulty kept just under that. So honest proposers named batches that many voters had to fetch, all from the proposer, while the round's clock ran. A slow height piled up more for the next.

It is worse while the faulty do not vote, since a quorum then needs every honest validator, and one victim is enough. At four validators a height took 276 ms instead of 122.
Letting one complaint keep a batch out gave 103 heights instead of 41, but then one liar can silence any lane.

## The rule

A validator that has had to fetch a batch complains of its lane. One complaint puts the lane in doubt. A validator that will propose within four heights **polls** everyone about each new
batch of a doubted lane: "Do you hold this?" Whoever does not says so, and fetches it from other peers, outside any round. The batch is **cleared** for that proposer's cuts when

1. more than two thirds of the power hold it, and
2. those who complain of the lane hold it too, or one more round trip has passed. The poll measures that round trip itself.

The honest validators are a quorum and hold an honest lane's batches. So liars can only make it wait out the second round trip. A batch that is cleared is held by over a third
that are honest, and every other honest voter has had a round trip to get it. Nobody has to tell a liar from a victim, which cannot be done.

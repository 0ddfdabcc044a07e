# The client's last percent

**Problem.** On 100 machines the client cost the p99 in three ways. It sent one submission in 127 to a far node, which is most of the slowest percent.
In `withhold`, 5% of the requests were admitted and got no receipt in time. And the requests that a pause caught in flight took 1.4 to 2.3 s on four validators.
Its probes were 3,000 a second from eight clients.

Each figure below is from the client's model in fake time, with 1,000 requests a second: `go test ./client -v -run 'Withholder|APausedNode|InCalm|FaultyNodesCost'`. Times are in ms.

| Change | Case | Before | After |
|---|---|---|---|
| Scouts leave only while the newest settled transaction was sent over 600 ms ago | Calm: requests that go far | 0.8% | none |
| | Calm: the longest wait | 440 | 360 |
| | Every near node hides its receipts, which scouts are for: p99 | 1,120 | 1,090 |
| Near nodes are compared by how often they were late in the last minute | A third withholds by fits, after the first fit: p99 | 750 to 830 | 590, which is the calm figure |
| A node that is late and answers no probe has all its others hedged | A node is paused and the chain stops for 700 ms: what it had admitted settles with the next height | 1% | all |
| In calm a survey asks the near nodes, and an eighth of the far ones | Probes a second, among 100 | 400 | 140 |
| A busy stream gathers a batch for 4 ms at most | The longest wait to be sent | 16 | 4 |

**Why a second memory.** A penalty must fade within seconds, since a penalised node may be the only near one, and every request then crosses a region. Successes wiped it out even sooner.
A withholder's good spells last 4 s, so it won its whole share back in each. The record only moves traffic among the nodes that are near anyway, so it can last for a minute at no cost.
It is judged against the best third of them, or a stall of the client's own machine would send everything to the few nodes that it happened to spare.

## What was not gained

- **At first any node that was late with four requests had all its others hedged.** On saturated machines that is every node, so it could add the whole budget of hedges, 30%, to a load that was too high already.
- **The first fit still takes 1.5 s.** A batch that reaches half of the validators passes for held, so it is found only once it is overtaken, and then needs a second whole receipt. That is about 2.5 receipts' time, and falls with it.
- **A lower threshold for surveys** would find such a batch in 400 ms. But a lying third and a slow tenth could then draw the traffic to themselves: see [surveys](client-survey.md).
- **A shorter grace after overtaking** has the same fault, since liars can delay honest lanes by a height.
- **The 2.5 attempts a read** are most likely lookups of transactions that are not final yet. Only a third of the power can confirm that, which among 100 takes 34 calls. On four validators a third of the lookups were such,
  and an eighth of the reads are lookups, which gives 2.4. It is what `Lookup` promises, so it stays.

## The first fit

What the first fit catches is about a hundredth of `withhold`'s 20 s, so it sets the p99. Each of those transactions waited to be overtaken by itself. Now a node with a bad record has all that it holds hedged as soon as it is late with one more.
A record is bad only beside its neighbours', so an overload does not bring that about. In `TestTheFirstFitOfAWithholderCostsLittle` the p99 fell from 930 ms to 760, for 0.001 more attempts a request.

## The TypeScript client

It hedged after a fixed second, to any node, and avoided the loser for 10 s. These figures are from its own model in fake time, `test/routing.test.ts`, with 24 nodes in four regions and a calm p99 of 345 ms.

| ms | A third loses by fits for two minutes: p99 | Longest | One lone transaction is lost |
|---|---|---|---|
| Before | 1,375 | 7,365 | 1,375 |
| The hedge follows the usual time of a receipt | 865 | 3,715 | 875 |
| And it goes to a near node; a node that is overtaken is avoided at once, and for longer each time | **345** | 1,635 | 800 |

A stall of 1 s now costs 3% more attempts over 15 s, where it cost none. It still has no surveys, scouts or probes: a browser sends too little for those to pay.

## A withholder in a slow network

A client sends no copies while all receipts are late and the attempt's own stream brings late ones, since that is what overload looks like. "Late" was 400 ms and two intervals, so an interval of 50 ms made it 500.
A network beside withholders is slower than that, and `TestAWithholderLosesItsClientsWithinTheFirstPercent` went from a p99 of 590 ms to 2,770 and 3,650. The bound is 650 ms again.

**Beyond it the weakness remained.** In the same model at a latency of 800 ms, what a withholder was given in its first 2 s took 3.1 s, since a patient client surveyed nothing. Surveying all the same made that 1.5 s, but then finds an overloaded validator's queue lost, and sends copies into the overload.
Ending the patience once a stream has stopped while others go on gained nothing, and also sent copies.

**A patient client now surveys, and believes only a sudden loss.** A queue shows in every survey for as long as an overload lasts. So in a crowd a loss counts only in the first second after 20 s without any, and never within 20 s of a crowd that refuses.
These figures are from the model. Its queue grows to 1 s over 3 s in every lane, and nothing is refused. Copies are counted in the first 6 s, and then in 6 s more, beside 6,000 transactions. No real overload was measured.

| | Before | Now |
|---|---|---|
| A withholder at a latency of 800 ms: p99 | 3,120 ms | 1,530 ms |
| Queues at 220 ms, 4 validators: copies | 1,526, then 50 | 1,526, then 44 |
| The same, 100 validators | 1,705, then 638 | 1,446, then 394 |
| Queues at 800 ms, 4 validators | 0, then 0 | **1,714**, then 0 |
| The same, 100 validators | 43, then 59 | **1,964, then 218** |

- **The cost** is that queues which begin in a network that is slow already draw one burst of copies, as they do in a quick one. Until its receipts are due, a new queue looks just like withholding.
- **A withholder that begins within 20 s of another loss** is still taken for a crowd, and is left as late as before.
- **Believing every loss** kept the copies at 30% for good. Judging suddenness for each endpoint let each draw a burst of its own.
- **A sample that had only just been admitted** seemed lost, and drew 17% of copies where streams are read late. It must now have been admitted for 150 ms.
- **Among 100 the copies do not end,** with this change or without. We took them for the tail of the onset, but 5 s later there were as many. Probably the traffic keeps moving to nodes whose streams have brought no late receipt yet.

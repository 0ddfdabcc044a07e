# Heights in flight on 100 machines

## The question

Do three heights in flight, 50 ms apart, shorten a receipt's wait among 100 validators, and where does the wait go now?
Four validators on one machine say that they do. But 100 validators send 25 times the votes to each machine, now at up to three times the rate, and their quorum has a tail of slow machines. One machine shows neither.

The smallest cluster that answers it is that of [the first table](where-the-time-goes.md): 100 validators of eight cores in four regions, and eight generators. It runs `onset.json` once.

# A quarter of a million a second on 100 machines

## The question

Do 100 validators of eight cores settle 250,000 transactions a second within 600 ms, and if not, what gives way first: the doors, the lanes, the build, the voters' execution or the disk?
One machine cannot tell. Its 32 cores carry four validators and no more at such a rate, so each has three peers in place of 99, and no quorum has a tail.

The smallest cluster that answers it is that of [the first table](where-the-time-goes.md): 100 validators of eight cores in four regions, and eight generators. It runs `quarter-million.json` once, with profiles of eight validators.

# The machine that had given way to its twin stayed silent for good

**Found by** the audit, and traced by a model that read the engine (K48).

**How it showed.** A key ran on two machines for a while. The one that had kept it was stopped, and the other was still silent 45 s later, until it was restarted.

**Cause.** A run that had lost its key twice gave way for ever, so that two machines would not take turns. Nothing looked at whether the other still ran.

**Fix.** It gives way until the chain is 64 heights beyond the last signature that it has seen of the key. It then asks for a fence, as any lost record does, so the rule has no part in safety.
It counts heights and not time, since a lost record cannot come back on a halted chain anyway.

**Cost.** A twin whose precommits come too late for every certificate loses the key after 64 heights. It then gives way in turn, to a machine that does show.

**Test.** `TestTheMachineThatGaveWayVotesOnceItsTwinHasStopped`.

**K49 did not show.** [The design of fences](../../decisions/fences-in-the-chain.md) feared that two machines which wait at once may both stay silent. In 20 runs in fake time, with starts 0 to 300 ms apart and trips of 1 and 40 ms, one was free to sign within 1.2 s each time.
A machine greets again only after its own stint has changed, so the race ends as soon as two greetings do not overlap. Nothing was changed, and real processes were not tried. `TestOneOfTwoMachinesThatWaitAtOnceComesToVote` keeps the case.

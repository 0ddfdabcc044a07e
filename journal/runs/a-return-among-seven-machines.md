# A return with 50 million accounts, among seven machines

**The question.** Does a wiped validator vote within 10 s, and is it whole within five minutes, with 50 million accounts at 100,000 transactions a second? And what does that cost the others?
One machine cannot say. Seven such states take 105 GB, and the validators need 56 cores.

**A question before it.** Does one validator carry that rate with a large state at all? The shared machine could not say, since other work took over half of its cores. One machine of 32 cores, with nothing else, answers it.

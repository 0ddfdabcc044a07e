# A stopped node's port went to another test

**How it showed.** `TestTypeScriptReadsWhatIsFinalOnAHaltedChain` failed once in the gate. For two minutes the client found no receipt, although two nodes had it. Alone, the test passed 36 times of 36.

**The probable cause.** The test stops two of its four nodes, which frees their ports, and the gate starts many of the client's tests side by side. Every chain of `apitest` has the same keys and the same genesis hash.
So another test's node on such a port passes for the stopped one, and proves a height that this chain never reaches. The client then rightly asks for answers from that height on.
The failed run left no trace of such a node. But we put one there for four seconds, and got the same error word for word.

**The mend** is in the rig alone. An idle connection stays on each node's port until its test ends. The port still refuses calls after a stop, but the kernel gives it to nobody else:
60,000 new listeners got it 8 times before, and never since. No test of the repository repeats that check.

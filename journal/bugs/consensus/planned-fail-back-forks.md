# The handbook's move to a spare and back could fork the chain

**Found by** a model that read the list of limits, and another that showed it on real processes (K1 to K6).

**How it showed.** Two validators with 70 of 101 moved to spares by `recover-signer`, as the handbook said, and a reference paid. Their first machines then started while the rest were stopped, and the reference paid another payee with a verified receipt.

**Cause.** The command for a disaster was also the one for a planned move, and it leaves a live record on the first machine. [The earlier entry](quorum-key-forks-after-a-fail-back.md) proves that no rule of such a machine can help. That proof assumes that the key has left without the machine's knowledge.

**Fix.** `megablock hand-over` moves the record, and the handbook now allows no other planned move. The first machine has no record afterwards, and refuses to start. That also spares a planned move K5 and K6, which need two machines that both take the key for theirs.

| Also considered | Why not |
|---|---|
| Two steps, with a ticket that any machine may take | Nothing could make it work only once. Taken again after a later move, it is an old record, and the same fork. So the receiver first draws a code. |
| Erase the record, and then print it | A full disk or a closed terminal would lose it. It stays on the disk as a lost record that names its receiver, so the step can be repeated for that one code. |
| Let the old machine start, as after a wipe | At its next boot it would ask for a fence, and silence the new one. |
| Carry the memo too | The new machine would vote at once, but a memo is the one thing that no file may hold. |

The code has a checksum over the genesis and the node key, since a record that was given to a mistyped code would be gone.

**The first version left the data behind** (t-ops-4, found by a model that tested it with real processes). Three of four moved to empty homes while the fourth restarted, and the last 35 heights were only on machines that no longer started.
The ticket now has the giver's height, and `take` refuses a home with older data. No machine can tell who else is moving, so to fetch the data from peers takes a flag. That has the conditions of a replaced disk.

**Cost.** A planned move takes three commands, and a copy of the ticket and the data. It no longer needs `recover-signer` or `--void-above`. No format or protocol changes. 4d36357a takes a record that has been handed over for a lost one, and starts.

**What is left.** A machine that fails while it has the key cannot hand it over. If its spare is recovered, and the first machine later starts with its old `signer/`, K1 to K5 hold as before. So does the script that showed K1, which moves by `recover-signer`.
The plan for that is to bind a recovery to the machine that has the key, and to have a validator that wants a cold spare say so beforehand. It needs a model first, and was not tried.

**Tests.** `TestAQuorumThatIsHandedBackSignsNothingTwice`, `TestATicketIsTakenOnceAndOnOneMachine` and `TestAValidatorIsHandedOverAndBack`. `TestAQuorumThatFailsBackWithoutAHandOverSignsNothingTwice` is marked, and shows what is left.

# A third that moved to wrong addresses halted the chain

**Found by.** It was among the known issues, which do not say who found it.

**How it showed.** Two validators swapped their addresses by a slip. At the first height of that charter nobody reached them, so no correction could be ordered.

**Cause.** A node dialled only the address in the roster in force.

**Fix.** While that does not answer, it also dials the two addresses that the slot had before. The handshake asks for the key in force, so nobody else can answer there.

**Cost.** A validator that is down has its former addresses dialled too, for good. A peer at a former address is reached 0.75 s later. One that has left for a third address still needs `mesh.dial`, since no node can know that address.

**Test.** `TestAMoveToAWrongAddressHaltsNoChain`, which was marked as failing.

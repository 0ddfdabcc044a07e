/*
 * What any program could know at a fail-back. This is no model of the engine: an honest node here tells all that it
 * knows in every message, and forgets nothing. One that does not know of the spare is in the very state that it
 * would be in if the spare had never run. The traitor sends what it would have sent then, so it has no process.
 *
 * A machine that was only killed must sign once it is in touch with a quorum, or one crash beside it would halt the chain.
 * So where the first machine comes to that without knowing of the spare, every such program signs twice.
 *
 *   GONE    the spare is recovered without a validator that its operator takes for dead
 *   ALONE   the key is a quorum by itself, and must go on if all the others are dead
 */
#include "common.pml"

#define SPARE 2
#define FIRST 3 /* and 0 and 1 are the honest peers */

bit knows[4]; /* that the spare has run */
byte heard;   /* by the machine that runs: bit j is set if it has peer j's word that j knows of that machine */
byte running = SPARE;

#ifdef GONE
#define spareMustSign (heard != 0)
#else
#define spareMustSign (heard == 3)
#endif
#ifdef ALONE
#define firstMustSign true
#else
#define firstMustSign (heard != 0)
#endif

#define talks(peer) \
	:: d_step { \
		printf("the machine talks with peer %d\n", peer); \
		knows[peer] = knows[peer] | knows[running]; knows[running] = knows[peer]; heard = heard | 1 << peer \
	} \
	:: d_step { printf("peer %d tells the other\n", peer); knows[1 - peer] = knows[1 - peer] | knows[peer] }

active proctype adversary() {
	knows[SPARE] = 1;
end:
	do
	talks(0)
	talks(1)
	:: d_step { running == SPARE && spareMustSign -> printf("the spare signs unseen, and the first machine starts\n"); running = FIRST; heard = 0 }
	:: d_step {
		running == FIRST && firstMustSign ->
		reached("the first machine is in touch with a quorum");
		require(knows[FIRST], "double signature by any program")
	}
	od
}

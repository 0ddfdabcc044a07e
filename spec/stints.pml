/*
 * Two machines take turns with one validator's key. Each keeps its disk and its memo while the other runs.
 * A machine must not go by its record once the other has signed, until it has abstained or recovered, which
 * the other models show to be safe.
 *
 * Peers 0 and 1 are honest. The traitor answers at once and shows nothing, so it has no process.
 * A run needs the answers of a quorum, which with its own and the traitor's is one honest peer. To abstain or recover
 * takes both. With FRESH it takes one, as when a fresh block bounds the heights, or the operator names a peer as gone.
 */
#include "common.pml"

#define STARTS 4
#define NUMBERS 7 /* a set of them is a byte */

typedef Machine {
	byte memo; /* its stint, or 0 if it has no memo */
	bool stale /* the truth: the other has signed since */
}

Machine m[2];
byte heard[2], saved[2]; /* by peer: sets of stints */
byte used;               /* no two clocks give the same number */
byte starts;

/* The run. */
bit me;
byte stint;
bool trusts;
byte answered; /* bit j is set if peer j has */

#define highest(set) ((set) >> 7 -> 7 : ((set) >> 6 -> 6 : ((set) >> 5 -> 5 : ((set) >> 4 -> 4 : ((set) >> 3 -> 3 : ((set) >> 2 -> 2 : (set) >> 1))))))

#ifdef FRESH
#define mayRestore (answered != 0)
#else
#define mayRestore (answered == 3)
#endif

/* The clock may give any number. */
inline start(machine, clock) {
	starts++;
	me = machine;
	answered = 0;
	trusts = m[me].memo > 0;
	stint = (trusts -> m[me].memo : clock);
	used = used | 1 << stint;
	printf("machine %d starts in stint %d\n", me, stint)
}

/* stintFile.exchange, and then voter.hearStints. */
inline greet(peer) {
	printf("peer %d answers\n", peer);
	heard[peer] = heard[peer] | 1 << stint;
#ifndef NO_SAVE
	saved[peer] = heard[peer];
#endif
	answered = answered | 1 << peer;
	if
	:: highest(heard[peer]) > stint ->
		when(trusts && m[me].stale, reached("a fail-back is noticed"));
#ifndef NO_VOID
		trusts = false;
		m[me].memo = 0;
#endif
#ifndef NO_GREETING_AGAIN
		answered = 0;
#endif
		stint = highest(heard[peer]);
		do
		:: used >> stint & 1 -> stint++
		:: else -> break
		od;
		used = used | 1 << stint
	:: else
	fi
}

#define mayStart(machine, clock) (starts < STARTS && (m[machine].memo > 0 -> clock == 1 : !(used >> clock & 1)))
#define running (stint > 0 && stint <= NUMBERS)
#define turnOf(machine) \
	:: d_step { mayStart(machine, 1) -> start(machine, 1) } \
	:: d_step { mayStart(machine, 2) -> start(machine, 2) } \
	:: d_step { mayStart(machine, 3) -> start(machine, 3) } \
	:: d_step { mayStart(machine, 4) -> start(machine, 4) } \
	:: d_step { m[machine].memo > 0 -> printf("machine %d reboots\n", machine); m[machine].memo = 0; when(me == machine, stint = 0) }
#define peerSteps(peer) \
	:: d_step { running -> greet(peer) } \
	:: d_step { heard[peer] != saved[peer] -> printf("peer %d loses power\n", peer); heard[peer] = saved[peer] }

active proctype adversary() {
end:
	do
	turnOf(0)
	turnOf(1)
	peerSteps(0)
	peerSteps(1)
	:: d_step {
		running && !trusts && mayRestore ->
		printf("it abstains or recovers\n");
		trusts = true;
		m[me].stale = false;
		m[me].memo = stint
	}
	:: d_step {
		running && trusts && answered != 0 ->
		printf("it signs\n");
		require(!m[me].stale, "double signature");
		m[1 - me].stale = true
	}
	od
}

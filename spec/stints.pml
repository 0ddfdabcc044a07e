/*
 * Two machines take turns with one validator's key. Each keeps its disk and its memo while the other runs.
 * A machine must not go by its record once the other has signed, until it has abstained or recovered, which
 * the other models show to be safe.
 *
 * Peers 0 and 1 are honest. The traitor answers at once and shows nothing, so it has no process.
 * A run needs the answers of a quorum, which with its own and the traitor's is one honest peer. To abstain or recover
 * takes both, or one and a fresh block. A polka without the key takes the prevotes of both, so they save its fence.
 *
 *   WIPED   a peer loses its signer's directory, and does not learn of the spare again. hearsay.pml shows when it does.
 */
#include "common.pml"

#define STARTS 4
#define HEIGHTS 2
#define NUMBERS 7 /* a set of them is a byte */

typedef Machine {
	byte memo; /* its stint, or 0 if it has no memo */
	byte reach; /* the height up to which its record and its memo speak */
	bool stale /* the truth: the other has signed since */
}

Machine m[2];
byte heard[2], saved[2]; /* by peer: sets of stints */
byte used;               /* no two clocks give the same number */
byte fence[2];           /* by peer */
byte height, starts;

/* The run. */
bit me;
byte stint;
bool trusts;
byte answered; /* bit j is set if peer j has */

#define highest(set) ((set) >> 7 -> 7 : ((set) >> 6 -> 6 : ((set) >> 5 -> 5 : ((set) >> 4 -> 4 : ((set) >> 3 -> 3 : ((set) >> 2 -> 2 : (set) >> 1))))))

#define isFenced(peer) (trusts && fence[peer] > m[me].reach)

inline restore() {
	trusts = true;
	m[me].stale = false;
	m[me].reach = height;
	m[me].memo = stint
}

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

/* stintFile.exchange, and then voter.hearStints and voter.hearFence. The traitor may show the fence too, which makes a blocking share. */
inline greet(peer, seconded) {
	printf("peer %d answers\n", peer);
	heard[peer] = heard[peer] | 1 << stint;
#ifndef NO_SAVE
	saved[peer] = heard[peer];
#endif
	if
	:: isFenced(peer) -> require(m[me].stale || m[1 - me].reach > m[me].reach, "a machine is held back by its own fence"); reached("a fence is shown")
	:: else -> answered = answered | 1 << peer
	fi;
	if
	:: highest(heard[peer]) > stint || isFenced(peer) && seconded ->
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

#ifdef WIPED
#define WIPES true
#else
#define WIPES false
#endif
#define mayStart(machine, clock) (starts < STARTS && (m[machine].memo > 0 -> clock == 1 : !(used >> clock & 1)))
#define running (stint > 0 && stint <= NUMBERS)
#define turnOf(machine) \
	:: d_step { mayStart(machine, 1) -> start(machine, 1) } \
	:: d_step { mayStart(machine, 2) -> start(machine, 2) } \
	:: d_step { mayStart(machine, 3) -> start(machine, 3) } \
	:: d_step { mayStart(machine, 4) -> start(machine, 4) } \
	:: d_step { m[machine].memo > 0 -> printf("machine %d reboots\n", machine); m[machine].memo = 0; when(me == machine, stint = 0) }
#define peerSteps(peer) \
	:: d_step { running -> greet(peer, false) } \
	:: d_step { running && isFenced(peer) -> greet(peer, true) } \
	:: d_step { WIPES -> printf("peer %d is wiped\n", peer); heard[peer] = 0; saved[peer] = 0; fence[peer] = 0 } \
	:: d_step { heard[peer] != saved[peer] -> printf("peer %d loses power\n", peer); heard[peer] = saved[peer] }

active proctype adversary() {
end:
	do
	turnOf(0)
	turnOf(1)
	peerSteps(0)
	peerSteps(1)
	:: d_step { running && !trusts && answered == 3 -> printf("it abstains or recovers\n"); restore() }
	:: d_step {
		running && !trusts && answered != 0 && height < HEIGHTS ->
		printf("it passes a fresh block\n");
		height++;
#ifndef NO_FENCE
		fence[0] = height;
		fence[1] = height;
#endif
		restore()
	}
	:: d_step {
		running && trusts && answered != 0 ->
		printf("it signs\n");
		require(!m[me].stale, "double signature");
		m[me].reach = height;
		m[1 - me].stale = true
	}
	od
}

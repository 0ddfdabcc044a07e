/*
 * One height: how validators that have drifted apart come into one round again.
 *
 * Three honest validators go through up to ROUNDS rounds of chaos, in any order, and restart
 * as often as the adversary likes. At any moment the network may turn calm. They must then all
 * stand at the start of a new round, at most one further on, which locks.pml shows to decide.
 *
 * The traitor has no process. In chaos it shows each validator whichever vote suits it, and
 * in calm it is silent. What votes are for is left out: any quorum of them may agree.
 */
#include "common.pml"

#ifndef ROUNDS
#define ROUNDS 4 /* with CALM_ROUNDS, at most 5 */
#endif
#ifndef CALM_ROUNDS
#define CALM_ROUNDS 1
#endif
#define HONEST 3

typedef Validator {
	byte round, step; /* tendermint.State */
	byte unnoted;     /* bit j is set if the vote set has j's prevote of this round, and the inbox's voters do not */
	byte furthest     /* the position of its last vote, which the signer's record keeps */
}

Validator v[HONEST];
bool calm;
byte lastRound = ROUNDS; /* nobody goes beyond it */

hidden byte k; /* scratch: `hidden` keeps it out of the state */

/* ---- Repair, and progress.go ---- */

/*
 * Repair brings a validator the furthest vote of each other, unless it says that its vote set
 * has that. In chaos it may know less, which only keeps it from steps that it is free to omit.
 */
#define knows(me, j) !(v[me].unnoted >> j & 1 && v[j].furthest == at(v[me].round, PREVOTE))
#define hasPassed(me, j, position) (v[j].furthest >= (position) && (!calm || knows(me, j)))
#define passed(me, position) \
	(hasPassed(me, 0, position) + hasPassed(me, 1, position) + hasPassed(me, 2, position) + !calm)

#define prevoted(me)     (passed(me, at(v[me].round, PREVOTE)) >= QUORUM)
#define precommitted(me) (passed(me, at(v[me].round, PRECOMMIT)) >= QUORUM)
#define abandoned(me)    (passed(me, at(v[me].round, PRECOMMIT)) >= BLOCKING)

/* ---- The signer ---- */

inline sign(me, kind) {
	if
	:: at(v[me].round, kind) > v[me].furthest ->
		when(kind == PREVOTE, printf("%d prevotes in round %d\n", me, v[me].round));
		when(kind == PRECOMMIT, printf("%d precommits in round %d\n", me, v[me].round));
		v[me].furthest = at(v[me].round, kind)
	:: else -> reached("after a restart the session asks for a vote of the past")
	fi
}

/* ---- tendermint.Next ---- */

inline enterPrevote(me) {
	v[me].step = PREVOTE;
	sign(me, PREVOTE)
}

inline enterPrecommit(me) {
	v[me].step = PRECOMMIT;
	sign(me, PRECOMMIT)
}

/* The precommit timeout of round r - 1 opens round r. */
#define obeys(me, r) ((r) <= lastRound && (r) > v[me].round)

inline timeOutInto(me, r) {
	when(r > v[me].round + 1, reached("a validator skips a round"));
	when(v[me].step < PRECOMMIT, enterPrecommit(me));
	v[me].round = r;
	v[me].step = PROPOSE;
	v[me].unnoted = 0;
	printf("%d enters round %d\n", me, v[me].round)
}

inline nextRound(me) {
	k = v[me].round + 1;
	timeOutInto(me, k)
}

/* ---- pacer.poll ---- */

#define maySkipTo(me, r) \
	(obeys(me, r) && (passed(me, at(r, PREVOTE)) >= BLOCKING || roundOf(v[me].furthest) == (r)))

inline skipRounds(me) {
	if
	:: d_step { maySkipTo(me, 2) -> timeOutInto(me, 2) }
	:: d_step { maySkipTo(me, 3) -> timeOutInto(me, 3) }
	:: d_step { maySkipTo(me, 4) -> timeOutInto(me, 4) }
	:: d_step { maySkipTo(me, 5) -> timeOutInto(me, 5) }
	fi
}

#define awaitsProposal(me)   (v[me].step == PROPOSE)
#define awaitsPrevotes(me)   (v[me].step == PREVOTE && prevoted(me))
#define awaitsPrecommits(me) (precommitted(me) && obeys(me, v[me].round + 1))

inline timeOut(me) {
	if
	:: d_step { awaitsProposal(me) -> enterPrevote(me) }
	:: d_step { awaitsPrevotes(me) -> enterPrecommit(me) }
	:: d_step { awaitsPrecommits(me) -> nextRound(me) }
	fi
}

/* ---- Chaos ---- */

/* The traitor shows the polka of the validator's round, whose prevotes it may have missed. */
inline receiveValid(me) {
	printf("%d is shown the valid block of round %d\n", me, v[me].round);
#ifdef NO_NOTING
	for (k : 0 .. HONEST - 1) {
		when(k != me && v[k].furthest == at(v[me].round, PREVOTE), v[me].unnoted = v[me].unnoted | (1 << k))
	}
#endif
	skip
}

inline restart(me) {
	printf("%d restarts\n", me);
	v[me].round = 1;
	v[me].step = PROPOSE;
	v[me].unnoted = 0
}

inline chaosStep(me) {
	if
	:: skipRounds(me)
	:: timeOut(me)
	:: d_step { v[me].step < PRECOMMIT && (abandoned(me) || prevoted(me)) -> enterPrecommit(me) }
	:: d_step { v[me].step == PREVOTE -> enterPrecommit(me) } /* the turn has been passed */
	:: d_step { v[me].round == 1 && v[me].step == PRECOMMIT -> timeOutInto(me, 2) } /* and the next proposal has come */
	:: d_step { prevoted(me) -> receiveValid(me) }
	:: d_step { restart(me) }
	fi
}

/* ---- Calm ---- */

#define isNew(me) (v[me].round == v[0].round && v[me].step == PROPOSE && roundOf(v[me].furthest) < v[me].round)

/* Messages are faster than timeouts, and of two timeouts that of the earlier position ends first. */
#define waitsAt(me) \
	(awaitsPrecommits(me) -> at(v[me].round, PRECOMMIT) : \
	(awaitsProposal(me) || awaitsPrevotes(me) -> at(v[me].round, v[me].step) : 255))
#define isDue(me) (waitsAt(me) <= waitsAt(0) && waitsAt(me) <= waitsAt(1) && waitsAt(me) <= waitsAt(2))

inline calmTimeOut(me) {
	if
	:: d_step { isDue(me) && awaitsPrecommits(me) -> nextRound(me) }
	:: d_step { isDue(me) && !awaitsPrecommits(me) && awaitsProposal(me) -> enterPrevote(me) }
	:: d_step { isDue(me) && !awaitsPrecommits(me) && awaitsPrevotes(me) -> enterPrecommit(me) }
	fi
}

inline beginCalm() {
	printf("calm\n");
	calm = true;
	lastRound = 0;
	for (k : 0 .. HONEST - 1) {
		lastRound = max(lastRound, max(v[k].round, roundOf(v[k].furthest)) + CALM_ROUNDS)
	}
	when(v[0].furthest == 0 && lastRound > ROUNDS, reached("calm finds one validator at the start and another in the last round"))
}

inline explainHalt() {
	require(v[0].unnoted + v[1].unnoted + v[2].unnoted == 0, "halt: a validator does not count prevotes that it has");
	require(false, "halt")
}

/* ---- The search ---- */

active proctype adversary() {
	d_step { v[0].round = 1; v[1].round = 1; v[2].round = 1 }
	do
	:: chaosStep(0)
	:: chaosStep(1)
	:: chaosStep(2)
	:: d_step { beginCalm() }; break
	od;

	/* `else` is taken only if no other branch can be. */
	do
	:: isNew(0) && isNew(1) && isNew(2) -> reached("calm ends in a new round"); break
	:: else ->
		if
		:: skipRounds(0)
		:: skipRounds(1)
		:: skipRounds(2)
		:: else ->
			if
			:: calmTimeOut(0)
			:: calmTimeOut(1)
			:: calmTimeOut(2)
			:: else -> explainHalt()
			fi
		fi
	od
}

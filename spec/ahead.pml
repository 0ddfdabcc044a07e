/*
 * Two heights: a recovery while the first round's prevotes run ahead.
 *
 * The upper height is that of recovery.pml, with its votes, locks and traitor. A validator may make its first prevote there
 * at any time, and all other votes once it has the certificate of the lower height. The traitor can show it that at any time.
 * Of the lower height's votes, all that matters here is whether a validator has come to the spending round.
 *
 * Validator 2 loses its record, and when it has recovered, validator 1 may. The answers come one at a time, and they
 * decide at which height a recovery begins. There must be no fork and no double signature at the upper height.
 *
 * With NEWCOMER, validator 0 has no vote at the lower height, so no recovery can draw it to the spending round.
 */
#define AHEAD
#ifndef ROUNDS
#define ROUNDS 3
#endif

#define VOTING 0
#define ASKING 1 /* its record is lost */
#define BELOW  2 /* it recovers at the lower height */
byte stage[3];
bit again[3];  /* Record.Again */
bit opened[3]; /* it has the certificate of the lower height */

#define isThere(me, r, step) (stage[me] == VOTING && (opened[me] || isFirst(r) && (step) == PREVOTE))
#include "recovery.pml"

#ifdef NEWCOMER
#define isNew(j) ((j) == 0)
#else
#define isNew(j) false
#endif
#define ALL ((1 << HONEST) - 1)
#define isWhole(j) (stage[j] == VOTING && !v[j].recovering && !again[j])
#define unheard(me, peer) (!(v[me].heard >> (peer) & 1))

/* Record.Opening */
inline signOpening(me) {
	when(v[me].firstRound <= ROUNDS, require(at(v[me].firstRound, PRECOMMIT) > v[me].everVoted, "double signature"));
	v[me].furthest = at(v[me].firstRound, PRECOMMIT);
	v[me].everReached = max(v[me].everReached, v[me].furthest)
}

inline open(me) {
	printf("%d learns the certificate of the lower height\n", me);
	opened[me] = 1;
	v[me].heard = 1 << me; /* Answers count only for the open height. */
#ifndef NO_SECOND_LOCK
	when(stage[me] == BELOW || again[me], again[me] = 0; reached("a recovery goes on at the upper height"); v[me].recovering = true); /* Signer.Forgo */
#endif
	when(stage[me] == BELOW, stage[me] = VOTING);
	when(stage[me] == VOTING && v[me].firstRound > 0, signOpening(me))
}

/* Record.Spent */
inline spend(me) {
	printf("%d precommits in the spending round of the lower height\n", me);
	v[me].hasSpentFirst = 1
}

inline lose(me) {
	printf("%d loses its record\n", me);
	losses++;
	stage[me] = ASKING;
	opened[me] = 0;
	v[me].firstRound = 0;
	v[me].furthest = 0;
	v[me].lockRound = 0;
	v[me].hasSpentFirst = 0;
	v[me].heard = 1 << me
}

/* Machine.resume. While it asks, firstRound is the furthest round that it has been shown. */
inline hearFirst(me, peer) {
	printf("%d has a first answer from %d\n", me, peer);
	when(opened[peer] && !opened[me], open(me));
	v[me].heard = v[me].heard | 1 << peer;
	v[me].firstRound = max(v[me].firstRound, roundOf(v[peer].furthest));
	if
	:: v[me].heard == ALL && opened[me] ->
		printf("%d recovers at the upper height\n", me);
		stage[me] = VOTING;
		v[me].recovering = true;
		v[me].firstRound = max(v[me].firstRound, 1) + 2;
		v[me].heard = 1 << me;
		signOpening(me)
	:: v[me].heard == ALL && !opened[me] ->
		printf("%d recovers at the lower height\n", me);
		when(v[me].everVoted > 0 && precommits[1] > 0, reached("a key has precommitted a block above the height of its recovery"));
		stage[me] = BELOW;
		v[me].firstRound = 2;
		v[me].heard = 1 << me
	:: else
	fi
}

/* rejoin.relock at the lower height. A peer that has the certificate would show that instead. */
#ifdef NO_SPENT_ROUND
#define hasPassed(peer) true
#else
#define hasPassed(peer) (isNew(peer) || v[peer].hasSpentFirst || v[peer].firstRound > 0)
#endif

inline hearBelow(me, peer) {
	printf("%d hears that %d has passed the barred rounds of the lower height\n", me, peer);
	v[me].heard = v[me].heard | 1 << peer;
#ifndef NEWCOMER
	when(v[me].heard == ALL && losses > 1, reached("two keys recover at the lower height, one after the other"));
#endif
#if defined(NEWCOMER) && !defined(NO_AGAIN)
	again[me] = v[me].heard == ALL; /* Facts.spentAhead */
#endif
	when(v[me].heard == ALL, stage[me] = VOTING)
}

/*
 * A recovered key that lacks the certificate is still forgetful of what it has signed above. With a second such key and the
 * traitor that is three quarters of the power, and a recovery allows under two thirds. FORGETFUL shows why.
 */
#ifdef FORGETFUL
#define bothForget false
#else
#define bothForget (!opened[2] && v[2].everVoted > 0 && v[1].everVoted > 0)
#endif

#define answers(me, peer) \
	:: d_step { stage[me] == ASKING && unheard(me, peer) -> hearFirst(me, peer) } \
	:: d_step { stage[me] == BELOW && unheard(me, peer) && !opened[peer] && hasPassed(peer) -> hearBelow(me, peer) } \
	:: d_step { mayHear(me, peer) -> hear(me, peer) }

#define showValid(me, r) \
	:: d_step { v[me].recovering && polka(r) && isBlock(candidate[r]) && v[me].lockRound < r -> v[me].lockRound = r }

#define steps(me) \
	:: anyVote(me) \
	:: d_step { !opened[me] -> open(me) } \
	:: d_step { !opened[me] && stage[me] == VOTING && !v[me].hasSpentFirst && !v[me].firstRound && !isNew(me) -> spend(me) } \
	:: d_step { v[me].recovering && certified != NOTHING -> learnCertificate(me) } \
	showValid(me, 1) showValid(me, 2) showValid(me, 3) showValid(me, 4)

active proctype adversary() {
end:
	do
	steps(0)
	steps(1)
	steps(2)
	:: d_step { losses == 0 -> lose(2) }
	:: d_step { losses == 1 && losses < LOSSES && isWhole(2) && !bothForget -> lose(1) }
	answers(2, 0)
	answers(2, 1)
	answers(1, 0)
	answers(1, 2)
	od
}

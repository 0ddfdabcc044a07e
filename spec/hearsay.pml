/*
 * A spare greets seven validators while some of them lose signer/. Its trace must outlast that, so that
 * every quorum which the first machine can hear shows it. stints.pml takes it from there.
 *
 * Four peers are honest. The two traitors and the first machine answer at once and pass nothing on, so they have no process.
 * A quorum of others then takes three honest answers for the spare, and two for a wiped peer. The first machine needs two.
 *
 *   FRESH   a wiped peer comes back by a fresh block, for which one honest answer is enough.
 */
#include "common.pml"

#define PEERS 4
#define WIPES 2

typedef Peer {
	bit met;            /* it has saved the spare's stint */
	byte stint[PEERS];  /* the newest that it knows of each, itself included */
	bit wiped;          /* it does not vouch */
	byte heard          /* bit j is set if peer j has vouched since */
}

Peer p[PEERS];
byte wipes;

/* The spare. One answer may be on its way for any time. */
byte newest[PEERS], answeredIn[PEERS], answered;
byte sent[PEERS], sender = PEERS;
bool signs;

hidden byte k;

#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#ifdef FRESH
#define ENOUGH 1
#else
#define ENOUGH 2
#endif

inline wipe(i) {
	printf("peer %d is wiped\n", i);
	wipes++;
	p[i].met = 0;
	p[i].wiped = 1;
	for (k : 0 .. PEERS - 1) { p[i].stint[k] = (k == i -> wipes : 0) };
	p[i].heard = 0
}

/* stintFile.exchange at j, and then voter.learn and voter.count at i. */
inline greet(i, j) {
	printf("peer %d answers peer %d\n", j, i);
	p[j].stint[i] = p[i].stint[i];
#ifndef NO_WITHDRAWAL
	for (k : 0 .. PEERS - 1) { when(p[j].stint[k] > p[i].stint[k], p[i].heard = p[i].heard & ~(1 << k)) }
#endif
#ifndef NO_HEARSAY
	when(p[j].met && !p[i].met, reached("a wiped peer learns of the spare"));
	p[i].met = p[i].met | p[j].met;
	for (k : 0 .. PEERS - 1) { p[i].stint[k] = max(p[i].stint[k], p[j].stint[k]) }
#endif
	p[i].heard = p[i].heard | 1 << j;
	when(count(p[i].heard) >= ENOUGH, p[i].wiped = 0; p[i].heard = 0)
}

/* voter.count, for an answer that passes on some stints. */
#define take(j, said) \
	for (k : 0 .. PEERS - 1) { newest[k] = max(newest[k], said[k]) }; \
	answered = answered | 1 << j; \
	answeredIn[j] = said[j]; \
	withdraw(); \
	signs = count(answered) >= 3

inline withdraw() {
#ifdef NO_WITHDRAWAL
	skip
#else
	for (k : 0 .. PEERS - 1) {
		when(answered >> k & 1 && answeredIn[k] < newest[k], reached("an answer is taken back"); answered = answered & ~(1 << k))
	}
#endif
}

#define greets(i, j) :: d_step { i != j && p[i].wiped && !p[j].wiped -> greet(i, j) }
#define unaware(i) (!p[i].wiped && !p[i].met)
#define peerSteps(i) \
	greets(i, 0) greets(i, 1) greets(i, 2) greets(i, 3) \
	:: d_step { wipes < WIPES -> wipe(i) } \
	:: d_step { !signs && !p[i].wiped && sender != i -> printf("peer %d answers the spare\n", i); p[i].met = 1; take(i, p[i].stint) } \
	:: d_step { \
		!signs && !p[i].wiped && sender == PEERS -> printf("peer %d answers the spare slowly\n", i); \
		for (k : 0 .. PEERS - 1) { sent[k] = p[i].stint[k] }; p[i].met = 1; sender = i \
	}

active proctype adversary() {
end:
	do
	peerSteps(0)
	peerSteps(1)
	peerSteps(2)
	peerSteps(3)
	:: d_step {
		!signs && sender < PEERS ->
		printf("that answer arrives\n");
		take(sender, sent);
		for (k : 0 .. PEERS - 1) { sent[k] = 0 };
		sender = PEERS
	}
	:: d_step { signs -> require(unaware(0) + unaware(1) + unaware(2) + unaware(3) < 2, "double signature") }
	od
}

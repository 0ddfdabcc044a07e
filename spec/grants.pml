/*
 * One validator's first statements, which are made above the open height by keys that its consensus key has granted.
 *
 * Two machines run at once. Each restarts as often as the adversary likes, at any tip. They share nothing but a guard that
 * signs only at rising positions: a remote signer, or a record that the other models show to be as good. The validator
 * must not make two first prevotes at one height. The same goes for proposals on one parent.
 *
 *   SNAPSHOT  the second machine may begin as a copy of the first one's memory
 */
#include "common.pml"

#define HEIGHTS 9
#define DEPTH 2
#define GRANT_LEAD 2
#define GRANT_HEIGHTS 3

#ifdef NO_FIXED_PLACE
#define grantAt(me, height) open(me)
#else
#define grantAt(me, height) (1 + (max(height, 1 + GRANT_LEAD) - 1 - GRANT_LEAD) / GRANT_HEIGHTS * GRANT_HEIGHTS) /* signer.GrantAt */
#endif

typedef Run {
	byte tip;
	short granted; /* the set of heights for which it has a key */
	byte prevoted
}

Run m[2];
byte guard;  /* the position of the last signature */
short said;  /* the truth: the set of heights that have a first prevote */

hidden byte k;

#define open(me) (m[me].tip + 1)

#ifdef NO_GUARD
#define mayGrant(me, height) true
#else
#define mayGrant(me, height) (at(grantAt(me, height), PROPOSE) > guard)
#endif

#ifdef NO_COUNT
#define isNew(me, height) true
#else
#define isNew(me, height) ((height) > m[me].prevoted) /* voter.hasPrevoted */
#endif

/* voter.obtainGrants */
inline grant(me, height) {
	printf("machine %d gets a grant at height %d\n", me, grantAt(me, height));
	guard = max(guard, at(grantAt(me, height), PROPOSE));
	when(grantAt(me, height) < open(me), reached("a grant is signed below the open height"));
	for (k : open(me) .. HEIGHTS) {
		when(grantAt(me, k) == grantAt(me, height), m[me].granted = m[me].granted | 1 << k)
	};
	skip
}

/* voter.sayFirst */
inline prevote(me, height) {
	printf("machine %d prevotes at height %d\n", me, height);
	require(!(said >> height & 1), "double first prevote");
	when(m[1 - me].prevoted > 0 && height > open(me), reached("each machine prevotes at heights of its own, also ahead"));
	said = said | 1 << height;
	m[me].prevoted = height
}

#define prevotes(me, ahead) \
	:: d_step { m[me].granted >> m[me].tip + ahead & 1 && isNew(me, m[me].tip + ahead) -> prevote(me, (m[me].tip + ahead)) }

#define steps(me) \
	:: d_step { open(me) < HEIGHTS -> m[me].tip++ } \
	:: d_step { at(open(me), PRECOMMIT) > guard -> guard = at(open(me), PRECOMMIT) } \
	:: d_step { mayGrant(me, open(me)) -> grant(me, open(me)) } \
	:: d_step { mayGrant(me, open(me) + GRANT_LEAD) -> grant(me, open(me) + GRANT_LEAD) } \
	:: d_step { printf("machine %d restarts\n", me); m[me].tip = 0; m[me].granted = 0; m[me].prevoted = 0 } \
	prevotes(me, 1) prevotes(me, DEPTH)

active proctype adversary() {
	do
	steps(0)
	steps(1)
#ifdef SNAPSHOT
	:: d_step { printf("machine 1 is a snapshot of machine 0\n"); m[1].tip = m[0].tip; m[1].granted = m[0].granted; m[1].prevoted = m[0].prevoted }
#endif
	od
}

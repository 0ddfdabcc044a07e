/*
 * A change of validators, over whole heights. One charter is announced at height 1, and starts at START.
 *
 * Validator 0 is in both rosters, 1 and 2 only in the old, and 3 and 4 only in the new. Each roster has a traitor too,
 * which signs everything and shows no certificate. So a quorum is the traitor and two of the three others.
 * Validator 0 may lose its record, and then needs a quorum of others to vouch.
 *
 *   NO_LAG_BOUND      a key signs however far its execution lags, and so by whatever roster it knows
 *   NO_ROSTER_AHEAD   those who vouch are a quorum of the open height, and not of the one above
 *   NO_WHOLE_BOOK     the lost key weighs them by whatever roster it knows
 *
 * With NEW_KEYS the validators stay, and two change their keys. Validator 0 does so in place. The other moves to a clean
 * machine: 1 is its old key, which goes on running, and 3 its new one. Either may answer for the slot until 1 retires,
 * and validator 0 files the answer under the key that it takes to be in force.
 *
 *   NO_KEY_AHEAD      the key of the open height vouches for its slot in the roster above
 *   NO_OWN_ERA        the clean machine vouches while its key is yet to start
 *   NO_LAPSE          an answer stands for its slot, although its key has retired since
 *   NO_SHARED_RECORD  validator 0's new key begins with a record of its own
 *
 * Once 1 has retired, a thief has it too. It is assumed not to reach a node that has seen no certificate of START - 2.
 * EARLY_THIEF drops that assumption, and shows the limit that docs/known-issues.md lists.
 */
#include "common.pml"

#define HEIGHTS 5
#define START   3
#define LAG     1 /* by which execution may trail the tip; it is less than the notice */

#ifdef NEW_KEYS
#define THIRD 2 /* of the new roster */
#else
#define THIRD 4
#endif

#define inOld(v) ((v) <= 2)
#define inNew(v) ((v) == 0 || (v) == 3 || (v) == THIRD)
#define has(set, v) (((set) >> (v)) & 1)
#define oldOnes(set) (has(set, 0) + has(set, 1) + has(set, 2))
#define newOnes(set) (has(set, 0) + has(set, 3) + has(set, THIRD))
#define isQuorum(set, height) (((height) < START -> oldOnes(set) : newOnes(set)) + 1 >= QUORUM)

byte tip[5];                  /* the newest certificate that each holds */
bit knows[5];                 /* it has executed the announcement, or has the link */
byte signedBy[HEIGHTS + 1];   /* by height: the keys that have signed, by the right roster */
byte staleBy;                 /* the keys that have signed at START by the old one */

bit lost, wasLost;            /* validator 0's record */
byte vouched;                 /* who has answered it since */
byte signsAbove;              /* its record: the last height that it has signed at, or abstains from */

#ifdef NO_LAG_BOUND
#define keepsUp(v) true
#else
#define keepsUp(v) (knows[v] || tip[v] <= LAG)
#endif

#ifdef NO_ROSTER_AHEAD
#define VOUCHING (tip[0] + 1)
#else
#define VOUCHING (knows[0] -> tip[0] + 2 : 1)
#endif

/* Without the link, execution is below the announcement, and so the book is sure only up to START - 1. */
#ifdef NO_WHOLE_BOOK
#define knowsRosters true
#else
#define knowsRosters (knows[0] || tip[0] + 2 < START)
#endif

#ifdef NEW_KEYS
#define keyAt(height) ((height) < START -> 1 : 3)
#define filedAs(v) ((v) == 3 -> keyAt(tip[0] + 1) : (v))
#ifdef NO_OWN_ERA
#define isDue true
#else
#define isDue (tip[3] + 2 >= START)
#endif
#define mayVouch(v) ((v) == 1 && keyAt(tip[0] + 1) == 1 || (v) == 2 || (v) == 3 && isDue)
#ifdef EARLY_THIEF
#define thiefReaches true
#else
#define thiefReaches (tip[0] + 2 >= START)
#endif
#ifdef NO_LAPSE
#define slotVouched (has(vouched, keyAt(tip[0] + 2)) || has(vouched, 1) && tip[0] + 1 >= START)
#elif defined(NO_KEY_AHEAD)
#define slotVouched has(vouched, keyAt(tip[0] + 1))
#else
#define slotVouched has(vouched, keyAt(VOUCHING))
#endif
#define isVouched (slotVouched && has(vouched, 2))
#else
#define filedAs(v) (v)
#define mayVouch(v) ((v) != 0)
#define isVouched isQuorum(vouched, VOUCHING)
#endif

#define isSeated(v) (tip[v] + 1 >= START && knows[v] -> inNew(v) : inOld(v))

inline sign(v) {
	if
	:: tip[v] + 1 >= START && !knows[v] ->
		staleBy = staleBy | 1 << v
	:: else ->
		require(v != 0 || !has(signedBy[tip[v] + 1], v), "double signature");
		signedBy[tip[v] + 1] = signedBy[tip[v] + 1] | 1 << v
	fi;
	when(v == 0, signsAbove = tip[v] + 1);
	when(v == 0 && wasLost && tip[v] + 1 > START, reached("a key that lost its record signs for the new roster"));
	require(oldOnes(staleBy) + 1 < QUORUM || !isQuorum(signedBy[START], START), "fork")
}

/* A certificate of the new roster is taken only with the link. */
#define mayLearn(v) (tip[v] < HEIGHTS - 1 && isQuorum(signedBy[tip[v] + 1], tip[v] + 1) && (knows[v] || tip[v] + 1 < START))

#define steps(v) \
	:: d_step { isSeated(v) && keepsUp(v) && (v != 0 || !lost && tip[v] >= signsAbove) -> sign(v) } \
	:: d_step { mayLearn(v) -> tip[v]++; when(tip[v] == START, reached("the new roster decides")) } \
	:: d_step { tip[v] >= 1 && !knows[v] -> knows[v] = 1 } \
	:: d_step { mayVouch(v) && lost && (knows[0] || tip[v] < START) -> vouched = vouched | 1 << filedAs(v); tip[0] = max(tip[0], tip[v]) }

active proctype adversary() {
end:
	do
	steps(0)
	steps(1)
	steps(2)
	steps(3)
#ifdef NEW_KEYS
	/* The thief vouches, and shows no certificate. */
	:: d_step { isQuorum(signedBy[START - 1], START - 1) && lost && mayVouch(1) && thiefReaches -> vouched = vouched | 1 << 1; reached("a thief vouches") }
#else
	steps(4)
#endif
#ifdef NO_SHARED_RECORD
	:: d_step { lost && tip[0] + 1 == START -> lost = 0; vouched = 0 }
#endif
	:: d_step { !wasLost -> lost = 1; wasLost = 1; tip[0] = 0; signsAbove = 0; knows[0] = 0 }
	:: d_step { lost && knowsRosters && isVouched -> lost = 0; vouched = 0; signsAbove = tip[0] + 2 }
	od
}

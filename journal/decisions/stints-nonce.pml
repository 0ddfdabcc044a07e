/*
 * A proposal, over whole heights: a run that cannot prove its record whole signs only above a height that holds its nonce.
 * There is no greeting. It is assumed that a height is decided once, unless THIEF is set.
 *
 * EARLIER and LATER are two runs of one validator. OLD and NEW are another's machines before and from START, and
 * OLD goes on running. A traitor signs everything, so a quorum is the traitor and two of the three other slots.
 *
 *   NO_NEW_NONCE   the nonce is kept on the disk, and so may be older than the run
 *   THIEF          once OLD has retired, its thief and the traitor decide an old height anew with a laggard
 *   TWIN           the earlier run goes on, or comes back with its memo
 *   FENCE          the state keeps the newest nonce, and a run stops once it has executed another's
 *   NO_NOTICE      with FENCE, the later run does not wait out the lag that execution may have
 *   RECOVERED      the chain needs the later run, so no nonce can be ordered, and it comes in by a recovery
 */
#include "common.pml"

#define HEIGHTS 6
#define START   3
#define LAG     1

#define EARLIER 0
#define OLD     1
#define OTHER   2
#define NEW     3
#define LATER   4

byte tip[5];
byte signedBy[HEIGHTS + 2];
byte executed; /* by the earlier run */
byte nonceAt;  /* the height whose block holds the nonce */
bit recovered; /* the later run, on a chain that needed it */
bit started;   /* the later run */

#define has(h, v) ((signedBy[h] >> (v)) & 1)
#define decided(h) ((h) == 0 || (has(h, EARLIER) | has(h, LATER)) + (has(h, OLD) | has(h, NEW)) + has(h, OTHER) + 1 >= QUORUM)

#ifdef TWIN
#define alive true
#else
#define alive (!started)
#endif
#ifdef FENCE
#define fenced (nonceAt > 0 && executed >= nonceAt)
#else
#define fenced false
#endif
#if defined(FENCE) && !defined(NO_NOTICE)
#define WAIT LAG
#else
#define WAIT 0
#endif
#ifdef NO_NEW_NONCE
#define drawn true
#else
#define drawn started
#endif

#define maySign(v) (!has(tip[v] + 1, v) && ( \
	v == OTHER || v == OLD && tip[v] + 1 < START || v == NEW && tip[v] + 1 >= START || \
	v == EARLIER && alive && !fenced && tip[v] <= executed + LAG || \
	v == LATER && started && (recovered || nonceAt > 0 && tip[v] >= nonceAt + WAIT)))

inline sign(v) {
	signedBy[tip[v] + 1] = signedBy[tip[v] + 1] | 1 << v;
	when(v == LATER && !recovered && has(tip[v] - WAIT, EARLIER), reached("the later run takes over from one that signed at the nonce's height"));
	require(!has(tip[v] + 1, EARLIER) || !has(tip[v] + 1, LATER), "double signature")
}

#define steps(v) \
	:: d_step { maySign(v) -> sign(v) } \
	:: d_step { tip[v] < HEIGHTS - 1 && decided(tip[v] + 1) -> tip[v]++ }
#define orders(h) :: d_step { drawn && nonceAt == 0 && decided(h - 1) && !decided(h) -> nonceAt = h }

active proctype adversary() {
end:
	do
	steps(EARLIER)
	steps(OLD)
	steps(OTHER)
	steps(NEW)
	steps(LATER)
	orders(1)
	orders(2)
	orders(3)
	orders(4)
	orders(5)
	:: d_step { executed < tip[EARLIER] -> executed++ }
#ifdef RECOVERED
	:: d_step { started && !has(tip[LATER] + 1, EARLIER) && !decided(tip[LATER] + 1) -> recovered = 1 }
#endif
	:: d_step { !started -> started = 1 }
#ifdef THIEF
	:: d_step { started && nonceAt == 0 && decided(START - 1) && tip[OTHER] + 1 < START && maySign(OTHER) -> nonceAt = tip[OTHER] + 1 }
#endif
	od
}

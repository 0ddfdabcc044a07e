/*
 * Two machines take turns with one validator's key. Each keeps its disk and its memo while the other runs.
 * A machine must not sign at a height where the other has, unless it has abstained or recovered since, which
 * the other models show to be safe.
 *
 * Peers 0 and 1 are honest, and two wipes may hit them. The traitor answers at once, passes on no stint, and
 * shows whichever certificates it likes, so it has no process. A run needs the answers of a quorum, which with its own and
 * the traitor's is one honest peer. A recovery takes both.
 *
 * A key without a memo either waits for its fence, or recovers and then owes it. The adversary decides when a height
 * is decided, and whether it has the fences that were asked for. A key that waits takes any such fence, which the code does not.
 *
 *   SEVEN       there are seven validators, two of them traitors, a recovery may miss one honest peer, and one is wiped
 *   SLOW_CLOCK  the spare's clock is behind the first machine's start, and no peer is wiped
 *   FORGETFUL   a wiped peer is recovered while one machine owes its fence, and an earlier one answers for the key
 */
#include "common.pml"

#ifdef SEVEN
#define PEERS 4
#define ENOUGH 2   /* honest peers that a run must hear */
#define RECOVERY 3 /* and that a recovery must */
#define STARTS 2
#else
#define PEERS 2
#define ENOUGH 1
#define RECOVERY 2
#ifndef STARTS
#define STARTS 3
#endif
#endif
#ifndef HEIGHTS
#define HEIGHTS 3
#endif

typedef Machine {
	byte memo;   /* its stint, or 0 if it has no memo */
	byte known;  /* fencing.Known */
	byte owed;   /* fencing.Owed */
	byte tip;
	byte missed  /* the truth: the set of heights at which the other has signed since this one last abstained or recovered */
}

typedef Peer {
	byte heard, saved; /* the highest stint that it knows */
	byte tip;
	byte waits;        /* if it is wiped, the height above which its fence must lie */
	byte fences        /* the set of heights that have given it one */
}

Machine m[2];
Peer p[PEERS];
byte height;  /* the highest that is decided */
byte fences;  /* the set of heights that have given the key a fence */
byte mark[HEIGHTS + 1]; /* by height: the stint of a recovery, or 0. No two have the same mark here. */
byte asked;   /* the last request that the peers have heard, which may outlive its run */
byte askedMark;
byte used;    /* no two clocks give the same number */
byte starts, wipes;

/* The run. */
bit me;
byte stint, wanted;
byte answered;    /* bit j is set if peer j has */
byte kept[PEERS]; /* ownStint.kept */
bool trusts, current, recalled;

hidden byte k;

#define highest(set) ((set) >> 7 -> 7 : ((set) >> 6 -> 6 : ((set) >> 5 -> 5 : ((set) >> 4 -> 4 : ((set) >> 3 -> 3 : ((set) >> 2 -> 2 : (set) >> 1))))))
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define ownFence highest(fences & (2 << m[me].tip) - 1)
#define running (stint > 0 && stint <= 7)

#ifdef SLOW_CLOCK
#define WIPES 0
#define cameBack skip
#define CLOCK (used >> 1 & 1 -> highest(used) + 1 : 1)
#else
#define WIPES (PEERS > 2 -> 1 : 2)
#define cameBack reached("a wiped peer comes back")
#define CLOCK (highest(used) + 1)
#endif

/* voter.remembers */
#define isForgetful(i) (m[me].owed > 0 && (p[i].fences & (2 << m[me].tip) - 1) >> max(m[me].owed - 2, kept[i]) + 2 > 0)
#define remembers(i) (i < PEERS && answered >> i & 1 && !isForgetful(i % PEERS))
#define anyForgetful (isForgetful(0) || isForgetful(1))
#ifdef NO_FORGETFUL
#define isGuarded true
#else
#define isGuarded (!anyForgetful || remembers(0) + remembers(1) + remembers(2) + remembers(3) >= RECOVERY)
#endif

inline restore(owes) {
	trusts = true;
	wanted = 0;
	recalled = false;
	m[me].missed = 0;
	m[me].memo = stint;
	m[me].known = m[me].tip;
	m[me].owed = owes
}

/* voter.voidMemo */
inline voidMemo(other) {
	when(trusts && m[me].missed, reached("a fail-back is noticed"));
#ifndef NO_VOID
	trusts = false;
	m[me].memo = 0;
	m[me].known = 0;
	m[me].owed = 0;
#endif
#ifndef NO_GREETING_AGAIN
	answered = 0;
	current = false;
#endif
	stint = max(stint, other);
	do
	:: used >> stint & 1 -> stint++
	:: else -> break
	od;
	used = used | 1 << stint
}

#ifdef NO_DROP
#define drops false
#else
#define drops recalled
#endif
#ifdef NO_MARK
#define isOwn true
#else
#define isOwn (mark[ownFence] == stint || !mark[ownFence] && !recalled)
#endif

/* voter.heedFence */
inline heedFence() {
	if
	:: !trusts
	:: trusts && ownFence <= max(m[me].known, m[me].owed) ->
		when(drops && anyForgetful, voidMemo(0))
	:: else ->
		if
		:: m[me].owed > 0 && isOwn -> reached("a fence that was owed is recorded"); m[me].known = ownFence; m[me].owed = 0
		:: else ->
			when(m[me].missed, reached("a fence is shown"));
#ifndef NO_FENCE
			voidMemo(0)
#endif
		fi
	fi
}

inline start(machine) {
	starts++;
	me = machine;
	answered = 0;
	current = false;
	wanted = 0;
	for (k : 0 .. PEERS - 1) { kept[k] = 0 };
	trusts = m[me].memo > 0;
	recalled = trusts && m[me].owed;
	stint = (trusts -> m[me].memo : CLOCK);
	used = used | 1 << stint;
	printf("machine %d starts in stint %d\n", me, stint)
}

/* A recovery counts only answers about the open height. */
inline learn(decided) {
	when(decided > m[me].tip, when(!trusts, answered = 0); m[me].tip = decided)
}

/* stintFile.exchange, and then voter.hearStints and voter.count. */
inline greet(i) {
	printf("peer %d answers at height %d\n", i, p[i].tip);
	p[i].heard = max(p[i].heard, stint);
#ifndef NO_SAVE
	p[i].saved = p[i].heard;
#endif
	when(m[me].owed > 0 && !drops, kept[i] = m[me].tip);
	learn(p[i].tip);
	answered = answered | 1 << i;
	when(p[i].heard > stint, voidMemo(p[i].heard));
	heedFence();
	when(!current && count(answered) >= ENOUGH, current = true)
}

#ifdef FORGETFUL
#define mayAnswerForTheKey running
#else
#define mayAnswerForTheKey (running && (!m[1 - me].owed || stint > m[1 - me].memo))
#endif
#ifdef NO_OWN_STINT
#define stintOfAnswer 0
#else
#define stintOfAnswer stint
#endif

/* The next height is decided. It gives a fence to the key, to a wiped peer, or to nobody. */
inline decide(whom) {
	height++;
	printf("height %d is decided, with a fence for %d\n", height, whom);
	when(whom == PEERS, fences = fences | 1 << height; mark[height] = askedMark; asked = 0; askedMark = 0);
	when(whom < PEERS, cameBack; p[whom % PEERS].waits = 0; p[whom % PEERS].fences = p[whom % PEERS].fences | 1 << height; p[whom % PEERS].tip = height)
}

/* No machine follows the last run, so nothing is gained by its return. */
#define mayReturn (!trusts && starts < STARTS)
#define isNews(i) (!(answered >> i & 1) || isForgetful(i) || p[i].heard != stint || p[i].tip > m[me].tip)
#define peerSteps(i) \
	:: d_step { running && !p[i].waits && isNews(i) -> greet(i) } \
	:: d_step { p[i].heard != p[i].saved -> printf("peer %d loses power\n", i); p[i].heard = p[i].saved } \
	:: d_step { wipes < WIPES && i < 2 && p[i].heard > 2 -> printf("peer %d is wiped\n", i); wipes++; p[i].heard = 0; p[i].saved = 0; p[i].tip = 0; p[i].waits = height + 1 } \
	:: d_step { height < HEIGHTS && p[i].waits && height >= p[i].waits -> decide(i) } \
	:: d_step { \
		p[i].waits && mayAnswerForTheKey -> printf("peer %d is recovered\n", i); \
		p[i].waits = 0; p[i].tip = height; p[i].heard = stintOfAnswer; p[i].saved = p[i].heard \
	}

active proctype adversary() {
	/* The first machine has run from the launch. */
	m[0].memo = 2;
	used = 1 << 2;
	d_step { for (k : 0 .. PEERS - 1) { p[k].heard = 2; p[k].saved = 2 }; skip };
end:
	do
	:: d_step { starts < STARTS && m[1].memo -> start(0) }
	:: d_step { starts < STARTS && (starts == 0 || m[1].memo) -> start(1) }
	peerSteps(0)
	peerSteps(1)
#ifdef SEVEN
	peerSteps(2)
	peerSteps(3)
#endif
	:: d_step { height < HEIGHTS -> decide(PEERS + 1) }
	:: d_step { height < HEIGHTS && asked && height >= asked && highest(fences) <= asked -> decide(PEERS) }
	:: d_step { running && m[me].tip < height && (current || !trusts) -> learn(m[me].tip + 1); printf("it learns of height %d\n", m[me].tip); heedFence() }
	:: d_step { running && mayReturn && current && !wanted -> printf("it asks for a fence\n"); wanted = height + 2; asked = wanted; askedMark = 0 }
	:: d_step { running && trusts && current && m[me].owed && ownFence <= m[me].owed -> printf("it asks for the fence that it owes\n"); asked = m[me].owed; askedMark = stint }
#ifdef NO_WAIT
	:: d_step { running && !trusts && wanted && m[me].tip >= wanted -> printf("it has sat out\n"); restore(0) }
#else
	:: d_step { running && !trusts && wanted && ownFence > wanted && !mark[ownFence] -> printf("it has its fence\n"); restore(0) }
#endif
	:: d_step { running && mayReturn && count(answered) >= RECOVERY && m[me].tip == height -> printf("it recovers\n"); restore(height + 2) }
	:: d_step {
		running && trusts && current && isGuarded ->
		printf("it signs at height %d\n", m[me].tip + 1);
		require(!(m[me].missed >> m[me].tip + 1 & 1), "double signature");
		when(m[1 - me].memo && starts < STARTS, m[1 - me].missed = m[1 - me].missed | 2 << m[me].tip)
	}
	od
}

/*
 * One height: the operator's recovery, by which a key with a lost record soon signs again.
 *
 * Of four validators, 0 and 1 are always whole, and 2 loses its record. The last is a traitor
 * or, with TWO_LOST, loses its record too. That is the most that a recovery allows. There
 * must be no fork and no double signature, and in calm the recovery must end.
 *
 * A traitor can do whatever a second lost key does, except be waited for. So TWO_LOST is
 * there for the last of those checks, and leaves out what the votes are for.
 *
 * With SILENT it is the recovery that a key makes by itself after a reboot, in case its disk was
 * rolled back. Then 3 is honest and votes, but never answers. Of 7 units of power, 0 and a traitor
 * hold two each. So a seventh is silent, and the traitor and 2 hold just under half.
 *
 * With AHEAD the first round's prevotes run ahead of the open height. No record holds them and no answer shows them. So a key
 * can have precommitted at the second height above the newest certificate that a recovery finds. The height here is either
 * of the two, anew at each loss: it can be the second for as long as no whole validator has signed there. Of the height below,
 * all that matters then is how the recovery ends there. If that is decided first, the key takes a lock here too. If the key takes
 * its lock there, all that it has heard have voted so far that they precommit no block in the first round here.
 * ahead.pml has both heights at once, with fewer rounds.
 *
 * Only signers are modelled. A key may sign whatever its record and its lock permit, in any
 * round that the pacer could enter. The traitor has no process, as in the other models.
 */
#include "common.pml"

#ifndef ROUNDS
#define ROUNDS 4 /* at most 5 */
#endif
#ifndef LOSSES
#define LOSSES 2
#endif

#ifdef SILENT
#define HONEST 4
#define TRAITOR 2
#define power(j) ((j) == 0 -> 2 : 1)
#undef QUORUM
#undef BLOCKING
#define QUORUM 5
#define BLOCKING 3
#else
#ifdef TWO_LOST
#define HONEST 4
#else
#define HONEST 3
#endif
#define TRAITOR (4 - HONEST)
#define power(j) 1
#endif
#define traitor (calm -> 0 : TRAITOR) /* its power, while it votes */

/* Bit j is set if a recovery does without the answers of validator j. */
#ifdef NO_FIVE_SIXTHS
#define UNHEARD (1 << 1 | 1 << 3)
#elif defined(SILENT)
#define UNHEARD (1 << 3)
#else
#define UNHEARD 0
#endif

typedef Validator {
	/* The signer's directory. */
	bool recovering; /* it has sent its opening, and waits for the second answers */
	byte firstRound; /* the rounds below are barred */
	byte furthest;   /* the position of its last vote */
	byte lockRound;  /* of its lock and of its valid block, which is candidate[lockRound] */

	bit hasPrevotedFirst; /* with AHEAD; no later run has a grant for this height */
	bit hasSpentFirst;    /* Record.Spent */
	byte heard; /* bit j is set if j's second answer has come */

	/* The truth about the key: the last position of any vote, and of any but an opening. */
	byte everReached, everVoted
}

Validator v[4];

/* By round. A round has at most one polka, so only the prevotes for one value are counted. */
byte candidate[6], prevotes[6], precommits[6];
byte certified; /* the block for which a certificate can be made */
byte losses;
bool calm;

hidden byte i, j, k, moved; /* scratch: `hidden` keeps it out of the state */

#define polka(r) (prevotes[r] + traitor >= QUORUM)
#define passed(position) (traitor + \
	power(0) * (v[0].everReached >= (position)) + (v[1].everReached >= (position)) + \
	(v[2].everReached >= (position)) + (v[3].everReached >= (position)))

/* ---- Voting ---- */

#define mayEnter(me, r) ((r) == 1 || (r) == v[me].firstRound || \
	passed(at((r) - 1, PRECOMMIT)) >= QUORUM || passed(at(r, PREVOTE)) >= BLOCKING)
/* After a first round that was passed, it prevotes in the second unaided. */
#define goesAhead(me, r, step) ((r) == 2 && (step) == PREVOTE && v[me].furthest == at(1, PRECOMMIT))
#ifdef SILENT /* That search is large, so it leaves out the runs that have no room for a recovery and a round after it. */
#define leavesRoom(me, r) (losses > 0 || (me) == 2 || UNHEARD >> (me) & 1 || (r) <= ROUNDS - 3)
#else
#define leavesRoom(me, r) true
#endif
#ifdef AHEAD
#define isFirst(r) ((r) == 1)
/* pacer.isAhead: a key that has gone ahead precommits only with a quorum's help, or as it leaves for a later round. */
#define isAided(me, r, step) ((r) != 2 || (step) == PREVOTE || \
	passed(at(1, PRECOMMIT)) >= QUORUM || passed(at(2, PREVOTE)) >= QUORUM || passed(at(3, PREVOTE)) >= BLOCKING)
#else
#define isFirst(r) false
#define isAided(me, r, step) true
#endif
#ifndef isThere /* ahead.pml has its own, and its own adversary */
#define ONE_HEIGHT
#define isThere(me, r, step) true
#endif
#define maySign(me, r, step) ((r) <= ROUNDS && isThere(me, r, step) && isAided(me, r, step) && leavesRoom(me, r) && !v[me].recovering && \
	(r) >= v[me].firstRound && at(r, step) > v[me].furthest && (mayEnter(me, r) || goesAhead(me, r, step)))

#define overrules(me, k, r) \
	((k) > v[me].lockRound && (k) <= (r) && polka(k) && candidate[k] != candidate[v[me].lockRound])
#define lockAllows(me, r, value) (v[me].lockRound == 0 || value == candidate[v[me].lockRound] || \
	overrules(me, 2, r) || overrules(me, 3, r) || overrules(me, 4, r))
#define mayPrevote(me, r, value) (maySign(me, r, PREVOTE) && !polka(r) && !(isFirst(r) && v[me].hasPrevotedFirst) && \
	(candidate[r] == NOTHING || candidate[r] == value) && lockAllows(me, r, value))

/* Forgets votes that can no longer count, so that states that differ only there are one. */
inline forget() {
	for (k : 1 .. ROUNDS) {
		j = 0; /* the power that may yet prevote in round k */
		for (i : 0 .. HONEST - 1) {
			when(v[i].everVoted < at(k, PREVOTE), j = j + power(i))
		}
		when(prevotes[k] + j + traitor < QUORUM, prevotes[k] = 0; candidate[k] = NOTHING);
		when(certified != NOTHING && certified == candidate[k], precommits[k] = 0)
	}
	skip
}

inline sign(me, position) {
	require(position > v[me].everVoted, "double signature");
	v[me].hasPrevotedFirst = 0; /* These no longer matter. */
	v[me].hasSpentFirst = 0;
	v[me].everVoted = position;
	v[me].everReached = max(v[me].everReached, position);
	v[me].furthest = position;
	forget()
}

inline prevote(me, r, value) {
	printf("%d prevotes %c in round %d\n", me, letter(value), r);
	candidate[r] = value;
	prevotes[r] = prevotes[r] + power(me);
	if
	:: isFirst(r) -> v[me].hasPrevotedFirst = 1
	:: else -> sign(me, at(r, PREVOTE))
	fi
}

inline precommitNil(me, r) {
	printf("%d precommits nil in round %d\n", me, r);
	sign(me, at(r, PRECOMMIT))
}

inline precommitBlock(me, r) {
	printf("%d precommits %c in round %d\n", me, letter(candidate[r]), r);
	when(v[me].firstRound > 0 && v[me].lockRound > 0 && v[me].lockRound < v[me].firstRound, reached("a key votes under the lock of its recovery"));
	when(v[me].firstRound > 0 && certified != NOTHING, reached("a recovered key precommits the block that was decided"));
	v[me].lockRound = r;
	precommits[r] = precommits[r] + power(me);
	if
	:: precommits[r] + traitor >= QUORUM ->
		require(certified == NOTHING || certified == candidate[r], "fork");
		certified = candidate[r]
	:: else
	fi;
	sign(me, at(r, PRECOMMIT))
}

/* X and Y are alike, so the first block to be prevoted is called X. */
#define named(block) (candidate[1] == block || candidate[2] == block || candidate[3] == block || candidate[4] == block)

inline voteIn(me, r) {
	if
#ifdef TWO_LOST
	:: d_step { maySign(me, r, PREVOTE) && !isFirst(r) -> printf("%d prevotes in round %d\n", me, r); sign(me, at(r, PREVOTE)) }
#else
	:: d_step { mayPrevote(me, r, X) -> prevote(me, r, X) }
	:: d_step { mayPrevote(me, r, Y) && (named(X) || named(Y)) -> prevote(me, r, Y) }
#ifndef SILENT /* A polka for the other block releases the same locks, and that search is large. */
	:: d_step { mayPrevote(me, r, NIL) -> prevote(me, r, NIL) }
#endif
	:: d_step { maySign(me, r, PRECOMMIT) && polka(r) && isBlock(candidate[r]) && !(isFirst(r) && v[me].hasSpentFirst) -> precommitBlock(me, r) }
#endif
#ifdef SILENT /* A nil precommit serves only to end a round, or to let the recovery hear its sender. */
	:: d_step { maySign(me, r, PRECOMMIT) && r < ROUNDS && (passed(at(r, PRECOMMIT)) < QUORUM || me < 2 && r + 1 == v[2].firstRound) -> precommitNil(me, r) }
#else
	:: d_step { maySign(me, r, PRECOMMIT) -> precommitNil(me, r) }
#endif
	fi
}

/* ---- Recovery: package rejoin ---- */

/*
 * Machine.resume. The first answers show at least the rounds that the whole validators had
 * reached at the loss. Later ones, and the traitor's, can only show more. So the loss and the
 * answers are one step here, and the adversary chooses any first round that they may lead to.
 * That includes one to which a remote signer's refusals raise the bar: the key sends nothing,
 * and takes no lock, before its opening is signed.
 */
#define shown(j) (UNHEARD >> (j) & 1 -> 0 : v[j].furthest)
#define mayResumeAt(r) (losses < LOSSES && ((r) >= max(1, roundOf(max(shown(0), shown(1)))) + 2 || isSecondHeight(r)))
#define isSecondHeight(r) (isFirst((r) - 1) && shown(0) == 0 && shown(1) == 0) /* BarsAfter bars its first round */

inline loseAndResume(me, r) {
	printf("%d loses its record, and bars the rounds below %d\n", me, r);
#if LOSSES > 1
	when(v[me].firstRound > 0, reached("a key is recovered twice"));
#endif
	losses++;
	v[me].firstRound = r;
	v[me].heard = 1 << me | UNHEARD;
#ifdef NO_OPENING
	/* It takes its lock from the first answers, and signs at once. */
	v[me].furthest = 0;
	v[me].lockRound = max(v[0].lockRound, v[1].lockRound)
#else
	require(at(r, PRECOMMIT) > v[me].everVoted, "double signature");
	v[me].recovering = true;
#if defined(AHEAD) && !defined(TWO_LOST)
	when(r == 2 && v[me].lockRound == 1, reached("a key forgets a lock of the second height"));
#endif
	v[me].lockRound = 0;
	v[me].furthest = at(r, PRECOMMIT);
	v[me].everReached = max(v[me].everReached, v[me].furthest)
#endif
}

/* rejoin.relock. A second answer counts once its sender can sign no more in the barred rounds. */
#define mayHear(me, peer) (v[me].recovering && !(v[me].heard >> (peer) & 1) && \
	v[peer].furthest >= at(v[me].firstRound - 1, PRECOMMIT))

inline hear(me, peer) {
	printf("%d hears %d, whose valid block is of round %d\n", me, peer, v[peer].lockRound);
	v[me].heard = v[me].heard | (1 << peer);
	v[me].lockRound = max(v[me].lockRound, v[peer].lockRound);
	if
	:: v[me].heard == (1 << HONEST) - 1 ->
		printf("%d is recovered, with the lock of round %d\n", me, v[me].lockRound);
		v[me].recovering = false
	:: else
	fi
}

/*
 * Signer.Relock at the height below. Those whom the key has heard voted there before they signed anything here.
 * They may have done so earlier than in this step, and the key may hear of it later, but neither lets anyone sign more.
 */
#define mayRelockBelow(me) (isFirst(v[me].firstRound - 1) && v[me].recovering && shown(0) == 0 && shown(1) == 0)

inline relockBelow(me) {
	printf("%d is recovered at the height below\n", me);
	when(precommits[1] > 0, reached("a key goes on without the lock of its second height"));
	v[0].hasSpentFirst = 1;
	v[1].hasSpentFirst = !(UNHEARD >> 1 & 1);
	v[me].recovering = false;
	v[me].heard = (1 << HONEST) - 1;
	v[me].lockRound = 0
}

/* A certificate for the height ends the recovery too, and the key signs no more there. */
inline learnCertificate(me) {
	printf("%d learns the certificate\n", me);
	v[me].recovering = false;
	v[me].lockRound = 0;
	v[me].heard = 0;
#ifndef NO_BAR_WHEN_DECIDED
	v[me].firstRound = ROUNDS + 1
#endif
}

inline recoverAbout(me, r) {
	if
	:: d_step { r <= ROUNDS && mayResumeAt(r) -> loseAndResume(me, r) }
	/* Anyone may show it a later valid block. */
	:: d_step { v[me].recovering && polka(r) && isBlock(candidate[r]) && v[me].lockRound < r -> v[me].lockRound = r }
	fi
}

/* A key whose disk was rolled back goes on from that, since no answer has shown one of its later votes. */
inline rollBack(me) {
	printf("%d is rolled back, and signs on\n", me);
	losses++;
	v[me].furthest = 0;
	v[me].lockRound = 0;
	v[me].everVoted = 0 /* A double signature is then plain. The search goes on to a fork. */
}

inline recoveryStep(me) {
	if
#ifdef NO_RESUME
	:: d_step { losses < LOSSES -> rollBack(me) }
#endif
	:: recoverAbout(me, 1)
	:: recoverAbout(me, 2)
	:: recoverAbout(me, 3)
	:: recoverAbout(me, 4)
	:: recoverAbout(me, 5)
	:: d_step { mayHear(me, 0) -> hear(me, 0) }
	:: d_step { mayHear(me, 1) -> hear(me, 1) }
#ifdef TWO_LOST
	:: d_step { mayHear(me, 2) -> hear(me, 2) }
	:: d_step { mayHear(me, 3) -> hear(me, 3) }
#endif
#if defined(AHEAD) && !defined(TWO_LOST)
	:: d_step { mayRelockBelow(me) -> relockBelow(me) }
#endif
	:: d_step { v[me].recovering && certified != NOTHING -> learnCertificate(me) }
	fi
}

/* ---- Calm: the traitor is silent, and the operator has named it as gone ---- */

#define recovered (!v[2].recovering && !v[3].recovering)

/* Every round fails, which is the slowest way on. */
inline calmStep(me) {
	k = v[me].furthest;
	if
	:: v[me].recovering ->
		for (j : 0 .. HONEST - 1) {
			when(mayHear(me, j), hear(me, j); moved = true)
		}
	:: !v[me].recovering && (k == 0 || passed(k) >= QUORUM) ->
		v[me].furthest = (k % 3 == PREVOTE -> k + 1 : at(roundOf(k) + 1, PREVOTE));
		v[me].everReached = v[me].furthest;
		moved = true
	:: else
	fi
}

inline calmSteps() {
	printf("calm\n");
	calm = true;
	for (i : 0 .. HONEST - 1) {
		v[i].everReached = v[i].furthest /* votes that no record holds are lost */
	}
	do
	:: recovered -> break
	:: else ->
		moved = false;
		for (i : 0 .. HONEST - 1) {
			calmStep(i)
		}
		require(moved, "halt: the recovery does not end")
	od;
	reached("a recovery ends in calm")
}

/* ---- The search ---- */

inline anyVote(me) {
	if
	:: voteIn(me, 1)
	:: voteIn(me, 2)
	:: voteIn(me, 3)
	:: voteIn(me, 4)
#if ROUNDS > 4
	:: voteIn(me, 5)
#endif
	fi
}

#ifdef ONE_HEIGHT
active proctype adversary() {
end: /* a run may stop here, when it has used up its rounds */
	do
	:: anyVote(0)
	:: anyVote(1)
	:: anyVote(2)
	:: recoveryStep(2)
#if HONEST == 4
	:: anyVote(3)
#endif
#ifdef TWO_LOST
	:: recoveryStep(3)
#endif
#ifndef SILENT /* There a silent traitor leaves too few, and the operator must name it. */
	:: d_step { !recovered -> probe(calmSteps()) }
#endif
	od
}
#endif

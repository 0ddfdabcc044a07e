/*
 * One height: the lock rule of package tendermint, the signer's lock, restarts, and the valid block.
 *
 * Three honest validators go through up to ROUNDS rounds of chaos, and restart as often as
 * the adversary likes. Then the network turns calm, and they must decide.
 *
 * The traitor has no process. It has signed everything, and shows any vote to anyone at
 * any time, so two honest votes for the same thing are a quorum whenever it likes. In
 * chaos it is also the proposer of every round, which covers all that an honest one does.
 *
 * What a validator votes in a round depends on no vote of a later round. So every run can
 * be rearranged, with the same result, into the one order that is searched here: round by
 * round, first the prevotes that make the round's polka, and then all the rest.
 */
#include "common.pml"

#ifndef ROUNDS
#define ROUNDS 3 /* at most 5 */
#endif
#ifndef CALM_ROUNDS
#define CALM_ROUNDS 1
#endif

#define MAX_ROUNDS 10
#define HONEST     3
#define TRAITOR    3 /* its place among the proposers */

typedef Validator {
	/* tendermint.State and tendermint.Votes. A restart empties it. */
	byte round, step;
	byte lockedRound; /* the locked block is polka[lockedRound] */
	short polkas;     /* bit r is set if its vote set holds the polka of round r */

	/* The signer's directory, which survives a restart. */
	byte signedStep; /* the last step at which the key signed in the open round */
	byte lockRound;  /* its last precommit for a block, which is polka[lockRound] */
	byte savedValidRound; /* the justification's valid block, likewise */

	/* The last step at which a vote left the node in the open round. Only a check reads it. */
	byte sentStep
}

Validator v[HONEST];
byte me;                    /* the validator whose turn it is */
byte open;                  /* the round that the search has come to */
byte polka[MAX_ROUNDS + 1]; /* by round: what a quorum can be shown to have prevoted */
byte prevotes[Z + 1];       /* by value: the honest prevotes of the open round */
byte precommits;            /* the honest precommits for the open round's polka */
byte certified;             /* the block for which a certificate can be made */
bool counting;              /* whether a prevote may still make the open round's polka */
bool calm;

/* Scratch. `hidden` keeps a variable out of the state. */
hidden byte k, want, newest, proposer, proposal, released, staleLock, orphanLock;

#define self v[me]
#define holds(r) ((self.polkas >> (r)) & 1)
#define quorum (calm -> QUORUM : QUORUM - 1) /* of honest votes: in calm the traitor is silent */

/* The polka of round r is a reason to give up a lock that was taken in round `locked`. */
#define overrules(r, locked) ((locked) > 0 && (r) > (locked) && polka[r] != polka[locked])

/* ---- The signer: Record.decide, voter.sign ---- */

inline send(at) {
	require(self.sentStep < at, "double signature");
	self.sentStep = at;
	self.signedStep = at
}

inline signPrevote() {
	if
	:: self.signedStep >= PREVOTE -> reached("the signer is asked again for a prevote")
	:: else ->
		released = false;
		for (k : 1 .. open) {
			when(holds(k) && overrules(k, self.lockRound), released = true)
		}
#ifndef NO_SIGNER_LOCK
		if
		:: self.lockRound > 0 && want != polka[self.lockRound] ->
			if
			:: released -> reached("a polka releases the signer's lock")
			:: else ->
				reached("the signer rewrites a prevote");
				want = polka[self.lockRound]
			fi
		:: else
		fi;
#endif
		printf("  %d prevotes %c\n", me, letter(want));
		send(PREVOTE);
		when(counting, prevotes[want]++);
		when(prevotes[want] == quorum, polka[open] = want)
	fi
}

inline signPrecommit() {
	if
	:: self.signedStep >= PRECOMMIT -> reached("the signer is asked again for a precommit")
	:: else ->
		printf("  %d precommits %c\n", me, letter(want));
		send(PRECOMMIT);
		if
		:: isBlock(want) ->
#ifndef NO_JUSTIFICATION
			self.savedValidRound = open;
#endif
			self.lockRound = open;
			precommits++;
			if
			:: precommits == quorum ->
				require(certified == NOTHING || certified == want, "fork");
				when(certified == want && !calm, reached("a block is certified in two rounds"));
				certified = want
			:: else
			fi
		:: else
		fi
	fi
}

/* ---- tendermint.Next ---- */

inline enterNewRound(r) {
	printf("  %d enters round %d\n", me, r);
	self.round = r;
	self.step = PROPOSE
}

/* The polka may be of any round, also of one that the validator has yet to reach. */
inline receivePolka(r) {
	when(!holds(r), printf("  %d receives the polka of round %d, for %c\n", me, r, letter(polka[r])));
	self.polkas = self.polkas | (1 << r)
}

#ifdef NO_EARLIER_POLKA
#define firstThatReleases self.round
#else
#define firstThatReleases 1
#endif

/* A locked validator prevotes its lock, whatever is proposed, unless a later polka has released that. */
inline enterPrevote(proposed) {
	self.step = PREVOTE;
	want = (self.lockedRound > 0 -> polka[self.lockedRound] : proposed);
	for (k : firstThatReleases .. self.round) {
		when(holds(k) && overrules(k, self.lockedRound), reached("a polka releases a lock"); want = proposed)
	}
	signPrevote()
}

inline enterPrecommit(hasBlock) {
	self.step = PRECOMMIT;
	want = NIL;
	if
	:: holds(self.round) && isBlock(polka[self.round]) && (hasBlock || polka[self.lockedRound] == polka[self.round]) ->
		printf("  %d locks in round %d\n", me, self.round);
		want = polka[self.round];
		self.lockedRound = self.round
	:: else
	fi;
	when(self.round == open, signPrecommit()) /* the signer refuses the past */
}

/* ---- The engine ---- */

inline restart() {
	printf("  %d restarts\n", me);
	self.round = 0;
	self.step = PROPOSE;
	self.lockedRound = 0;
	self.polkas = 0;
#ifdef NO_RECORD
	self.signedStep = PROPOSE
#endif
}

/* On its way back the session may pass an old round, and lock there. */
inline restartThrough(r) {
	restart();
	enterNewRound(r);
	receivePolka(r);
	enterPrecommit(true);
	when(self.lockRound != r, reached("the session and the signer have different locks"));
	enterNewRound(open)
}

/* ---- Chaos: any timeout may fire at any time, and any message may be late or lost ---- */

/* X and Y are alike, so the first block to get a polka is called X. */
#define named(block) (polka[1] == block || polka[2] == block || polka[3] == block || polka[4] == block)

inline stepAbout(r) {
	if
	:: d_step { r <= open && polka[r] != NOTHING && !holds(r) -> receivePolka(r) }
	:: d_step { r < open && isBlock(polka[r]) -> restartThrough(r) }
	fi
}

inline anyStep() {
	if
	:: d_step { self.round < open -> enterNewRound(open) }
	:: d_step { restart(); enterNewRound(open) }
	:: stepAbout(1)
	:: stepAbout(2)
	:: stepAbout(3)
	:: stepAbout(4)
#if ROUNDS > 4
	:: stepAbout(5)
#endif
	:: d_step { self.round == open && self.step == PROPOSE -> enterPrevote(NIL) }
	:: d_step { self.round == open && self.step == PROPOSE -> enterPrevote(X) }
	:: d_step { self.round == open && self.step == PROPOSE && named(X) -> enterPrevote(Y) }
	fi
}

inline anyPrecommit() {
	if
	:: d_step { self.round == open && self.step < PRECOMMIT -> enterPrecommit(true) }
	:: d_step { self.round == open && self.step < PRECOMMIT -> enterPrecommit(false) }
	fi
}

/* ---- Bookkeeping: forgetting what can no longer matter makes the search small ---- */

#define everyone(statement) for (me : 0 .. HONEST - 1) { statement }

inline forgetPrevotes() {
	for (k : NIL .. Z) {
		prevotes[k] = 0
	}
	counting = false
}

inline leaveRound() {
	for (k : 1 .. open) {
		when(!overrules(k, self.lockRound) && !overrules(k, self.lockedRound), self.polkas = self.polkas & ~(1 << k))
	}
	self.step = PROPOSE;
	self.signedStep = PROPOSE;
	self.sentStep = PROPOSE
}

#define rank(a) (((v[a].polkas * 16 + v[a].lockRound) * 16 + v[a].lockedRound) * 16 + v[a].savedValidRound)
#define swap(field, a) want = v[a].field; v[a].field = v[a - 1].field; v[a - 1].field = want

/* Validators are alike, so those that have left the round are kept sorted. KEEP_NAMES makes a run easier to follow. */
inline sortValidators() {
#ifndef KEEP_NAMES
	for (k : 1 .. me) {
		when(rank(me - k + 1) < rank(me - k),
			swap(polkas, me - k + 1); swap(lockRound, me - k + 1); swap(lockedRound, me - k + 1); swap(savedValidRound, me - k + 1))
	}
#endif
	skip
}

inline openNextRound() {
	forgetPrevotes();
	precommits = 0;
	counting = true;
	open++;
	printf("round %d\n", open)
}

/* ---- Calm: no faults, and no timeout fires while a message is on its way ---- */

#define decided (precommits == HONEST)

/* rounds.pml shows that all three come to a new round together. This is that round. */
inline calmRound() {
	openNextRound();
	everyone(enterNewRound(open));

	/* A validator's valid block is at least its lock, and what it has saved.
	 * Repair brings everyone the newest one with its polka, and no other old vote. */
	everyone(newest = max(newest, max(self.lockedRound, self.savedValidRound)));
	when(newest > 0, everyone(receivePolka(newest)));

	proposal = (proposer == TRAITOR -> NIL : (newest > 0 -> polka[newest] : Z));
	everyone(enterPrevote(proposal));
	when(polka[open] != NOTHING, everyone(receivePolka(open)));
	everyone(enterPrecommit(polka[open] == proposal));
	everyone(leaveRound())
}

inline explainHalt() {
	staleLock = false;
	orphanLock = false;
	everyone(when(holds(newest) && overrules(newest, self.lockedRound), staleLock = true));
	everyone(when(self.lockRound > newest, orphanLock = true));
	require(!staleLock, "halt: a validator holds a later polka, and is still locked");
	require(!orphanLock, "halt: a signer is locked on a block that nobody can propose");
	require(false, "halt")
}

/*
 * A validator may also have a valid block on which it never locked: that of round `shown`.
 * That makes no difference in chaos, so it is chosen only now.
 */
inline calmRounds(shown) {
	printf("calm, with the valid block of round %d shown\n", shown);
	calm = true;
	newest = shown;
	precommits = 0;
	when(polka[v[0].lockRound] == X && polka[v[1].lockRound] == Y, reached("calm finds signers locked on different blocks"));
	when(certified != NOTHING, reached("calm finds a block that may have been decided"));

	/* The first proposer is honest. Repair has made them alike, so it does not matter which. */
	for (proposer : 0 .. CALM_ROUNDS - 1) {
		when(!decided, calmRound())
	}
	when(!decided, explainHalt())
}

/* ---- The search ---- */

active proctype adversary() {
	byte shown;
	do
	:: d_step { open < ROUNDS -> openNextRound(); me = 0 }

		/* Until there is a polka, each validator in turn either waits, or runs until it has prevoted. */
		do
		:: atomic { me < HONEST && polka[open] == NOTHING && self.sentStep == PROPOSE -> anyStep() }
		:: d_step { me < HONEST && (self.round < open || self.sentStep == PREVOTE) -> me++ }
		:: d_step { me == HONEST -> forgetPrevotes(); me = 0 }; break
		od;

		/* Each in turn does whatever else it does in this round. */
		do
		:: atomic { me < HONEST -> if :: anyStep() :: anyPrecommit() fi }
		:: d_step { me < HONEST && self.round == open -> leaveRound(); sortValidators(); me++ }
		:: me == HONEST -> break
		od
	:: break
	od;

	atomic {
		select(shown : 0 .. open);
		when(shown == 0 || isBlock(polka[shown]), d_step { calmRounds(shown) })
	}
}

/* What the models share. README.md says how to read them. */

/* What a vote is for. X and Y stand for any two blocks, and Z for a new one. */
#define NOTHING 0
#define NIL     1
#define X       2
#define Y       3
#define Z       4
#define isBlock(value) ((value) > NIL)
#define letter(value) (isBlock(value) -> 'X' + (value) - X : '-') /* for printing */

/* The steps of a round, in order. */
#define PROPOSE   0
#define PREVOTE   1
#define PRECOMMIT 2

/* A position is a round and a step, as one number. Rounds count from 1 here, so that 0 can mean none. */
#define at(round, step) ((round) * 3 + (step))
#define roundOf(position) ((position) / 3)

/* Of four validators with equal power. */
#define QUORUM   3 /* more than two thirds */
#define BLOCKING 2 /* more than a third */

/* (c -> a : b) is C's c ? a : b. */
#define max(a, b) ((a) > (b) -> (a) : (b))

/* require stops the search, and reports the run, if the condition is false. */
#define require(condition, otherwise) \
	if :: !(condition) -> printf("VIOLATION: "); printf(otherwise); printf("\n"); assert(false) :: else fi

/* when runs a statement if the condition holds. A bare `if` would wait for it. */
#define when(condition, statement) if :: (condition) -> statement :: else fi

/* reached notes that some run came here. ./check fails if none did. */
#define reached(what) c_code { static int said; if (!said) printf("reached: %s\n", what); said = 1; }

/* probe runs a statement for its checks alone, and then puts the state back. */
c_decl { char savedState[1024]; }
#define probe(statement) \
	c_code { memcpy(savedState, &now, vsize); }; statement; c_code { memcpy(&now, savedState, vsize); }

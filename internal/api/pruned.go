package api

// This file words the refusals of reads of the past, and finds the height at which a caller can go on.

import (
	"context"
	"errors"
	"fmt"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/execute"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// maxTriesInTurn bounds the heights that are tried one after another for a pruned query, if its application does not say
// which is the next. It spans the gap between two checkpoints of a replay.
const maxTriesInTurn = 64

const askAnArchive = "; an archive that ran before then has older heights"

var errSetAside = refuse(apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE,
	"this archive has set aside the application's state from before a snapshot, which may have that height; its operator can serve it with a second adapter")

func pruned(later format.Height, message string, args ...any) refusal {
	r := refuse(apiv1.ErrorCode_ERROR_CODE_PRUNED, message, args...)
	r.oldest = later
	return r
}

// prunedHeight refuses a read of a height that history lacks.
func (s *Server) prunedHeight(height format.Height) refusal {
	next := s.keptFrom(height + 1)
	return pruned(next, "this node does not keep height %d, and the next that it keeps is %d"+askAnArchive, height, next)
}

// prunedFate refuses a question about a transaction that a pruned height may have settled.
func (s *Server) prunedFate() refusal {
	oldest := s.history.Oldest()
	return pruned(oldest, "this node lacks heights that may have settled the transaction, and keeps all from %d on"+askAnArchive, oldest)
}

// keptFrom returns the first height from a given one on that a read may name. An archive can have some below a gap.
func (s *Server) keptFrom(height format.Height) format.Height {
	if oldest := s.oldest(); height < oldest {
		return min(oldest, s.history.NextKept(height))
	}
	return height
}

// prunedQuery refuses a question that an application cannot answer at its height, nor at any below least.
func (s *Server) prunedQuery(ctx context.Context, part format.Part, question protocol.QueryRequest, least format.Height, cause error) refusal {
	later, first := s.answering(ctx, part, question, least)
	next := fmt.Sprintf("the next at which it can is %d", later)
	if !first {
		next = fmt.Sprintf("it can at %d, and perhaps at some heights between", later)
	}
	if errors.Is(cause, protocol.ErrRulesNotKept) {
		return pruned(later, "the application's program no longer has the rules of height %d, so it cannot run a named query there, "+
			"though it may still read keys; %s", question.Height, next)
	}
	return pruned(later, "this node cannot answer that at height %d; %s"+askAnArchive, question.Height, next)
}

// answering returns a height from least on at which an application answers a question, or the next to be committed if
// none does, and whether it is known to be the first.
//
// Only the application knows which heights it has skipped, or cannot read for this question, so this asks it. The kit
// names the next height that it keeps, and the search goes there. For an application that does not, it tries one height after
// another, and in a long gap it halves the range, which may pass over some that answer. One that takes only singles is not
// replayed by checkpoints, and often has no past, so it is halved at once.
// If time runs out, the result is the lowest height that has answered, or else the newest.
func (s *Server) answering(ctx context.Context, part format.Part, question protocol.QueryRequest, least format.Height) (_ format.Height, first bool) {
	newest, _ := s.executor.QueryHeight(ctx, part, 0) // The next query meets any fault.
	question.Prove, question.Keys = false, question.Keys[:min(len(question.Keys), 1)]
	inTurn := maxTriesInTurn
	if s.history.Book().Network().Applications[part].SinglesOnly {
		inTurn = 1
	}
	least, first = s.keptFrom(least), true
	for tries, known := 0, newest+1; least < known; tries++ {
		question.Height = least
		if tries >= inTurn {
			question.Height += (known - least) / 2
		}
		c, err := s.history.Certificate(question.Height)
		if err == nil {
			question.Time = c.Manifest.Time // An application may rely on that, or remember its answer.
			s.budget.Charge(callOf(ctx).debtor(querying), int(queryCost))
			_, err = s.executor.Query(ctx, part, question)
		} else {
			err = &execute.NotKeptError{Next: question.Height + 1, Cause: err} // a gap in history, or a height that was pruned just now
		}
		if errors.Is(err, protocol.ErrSetAside) {
			err = &execute.NotKeptError{Next: question.Height + 1, Cause: err}
		}
		switch gone, ok := errors.AsType[*execute.NotKeptError](err); {
		case ok:
			first = first && question.Height == least
			least = min(s.keptFrom(max(gone.Next, question.Height+1)), known)
		case err == nil || errors.Is(err, protocol.ErrBadQuery):
			known = question.Height
		default:
			return max(min(known, newest), question.Height), false
		}
	}
	return least, first
}

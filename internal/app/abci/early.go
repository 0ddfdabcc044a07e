package abci

import (
	"sync"

	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/internal/app/protocol"
)

const (
	// maxEarlyBytes bounds the early answers, each of which counts earlyOverhead more than its question and value.
	maxEarlyBytes = 64 << 20
	earlyOverhead = 1 << 10
)

// earlyAnswers hold what the application said of blocks that it had committed before they were
// settled. By the time that they are, it has gone on, and most cannot look back.
type earlyAnswers struct {
	mu     sync.Mutex
	blocks map[int64]*earlyBlock
}

type earlyBlock struct {
	answers map[question]earlyAnswer
	bytes   int
}

type question struct{ path, data string }

func questionOf(request *types.RequestQuery) question {
	return question{request.Path, string(request.Data)}
}

type earlyAnswer struct {
	response protocol.QueryResponse
	err      error
}

func (e *earlyAnswers) get(block int64, request *types.RequestQuery) (answer earlyAnswer, ok bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if b := e.blocks[block]; b != nil {
		answer, ok = b.answers[questionOf(request)]
	}
	return answer, ok
}

// add forgets the blocks before the settled one, and keeps an answer if there is room.
func (e *earlyAnswers) add(block int64, request *types.RequestQuery, answer earlyAnswer, settled int64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	size, room := len(request.Path)+len(request.Data)+len(answer.response.Value)+earlyOverhead, maxEarlyBytes
	for number, b := range e.blocks {
		if number < settled {
			delete(e.blocks, number)
		} else {
			room -= b.bytes
		}
	}
	if size > room {
		return
	}
	if e.blocks == nil {
		e.blocks = map[int64]*earlyBlock{}
	}
	if e.blocks[block] == nil {
		e.blocks[block] = &earlyBlock{answers: map[question]earlyAnswer{}}
	}
	e.blocks[block].answers[questionOf(request)] = answer
	e.blocks[block].bytes += size
}

// forget is for when a block's number may come to name another state.
func (e *earlyAnswers) forget() {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.blocks = nil
}

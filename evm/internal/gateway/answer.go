package gateway

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/core/types"
)

// A word of zeros takes one byte in the index, and 64 in JSON. So answers are counted in bytes while they are built.
const (
	maxAnswerBytes = maxBatchBytes
	// All answers share maxSharedAnswerBytes, beyond the first freeAnswerBytes of each.
	maxSharedAnswerBytes, freeAnswerBytes = 4 * maxAnswerBytes, 64 << 10
	// receiptBytes and logBytes bound the JSON of a receipt or a transaction, and of a log, beside their data.
	receiptBytes, logBytes = 1400, 700
)

var (
	errBusy     = errors.New("the gateway is too busy")
	errTooLarge = fmt.Errorf("the answer would take over %d MiB", maxAnswerBytes>>20)
)

// An answer counts the bytes of one that is being built. It serves one goroutine.
type answer struct {
	request context.Context // ends once the answer has been sent
	shared  *atomic.Int64
	bytes   int
}

func (g *Gateway) newAnswer(request context.Context) *answer {
	return &answer{request: request, shared: &g.answerBytes}
}

func (a *answer) grow(bytes int) error {
	if a.bytes += bytes; a.bytes > maxAnswerBytes {
		return errTooLarge
	} else if a.bytes <= freeAnswerBytes {
		return nil
	}
	if a.shared.Add(int64(bytes)) > maxSharedAnswerBytes {
		a.shared.Add(-int64(bytes))
		return errBusy
	}
	context.AfterFunc(a.request, func() { a.shared.Add(-int64(bytes)) })
	return nil
}

func sizeOf(logs []*types.Log) (bytes int) {
	for _, l := range logs {
		bytes += logBytes + 2*len(l.Data)
	}
	return bytes
}

package appkit

import (
	"errors"

	"tidewater.example/megablock/internal/base/stack"
)

// maxRunning bounds the goroutines of one kind in the author's code. Go cannot
// stop one that hangs, and the node will try the same leg again and again.
const maxRunning = 4096

var errStuck = errors.New("too many calls of the application's code have not returned")

// running has a token for each goroutine that is in the author's code.
type running chan struct{}

// detach calls run on a goroutine that the caller is free to abandon. The channel
// is closed when run returns.
func (r running) detach(run func()) (<-chan struct{}, error) {
	select {
	case r <- struct{}{}:
	default:
		return nil, errStuck
	}
	done := make(chan struct{})
	go func() {
		stack.Grow()
		run()
		<-r
		close(done)
	}()
	return done, nil
}

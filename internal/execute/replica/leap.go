package replica

import (
	"context"
	"fmt"

	"tidewater.example/megablock/format"
)

// leap takes the place of a snapshot while no manifest has given a root to check one against.
// Nothing has run by then, so the process has the state of the later height already.
func (r *Replica) leap(ctx context.Context, from, to format.Height) error {
	if err := r.history.Sync(); err != nil {
		return fatalError{err}
	}
	info, err := r.process.Info(ctx)
	if err != nil {
		return fmt.Errorf("info: %w", err)
	}
	if info.Height != from {
		return errRestarted
	}
	if _, err := r.process.Commit(ctx, info.Version, to); err != nil {
		return fmt.Errorf("commit: %w", err)
	}
	return nil
}

package protocol

import (
	"context"
	"errors"
	"testing"

	"tidewater.example/megablock/internal/base/slowtest"
)

// A deadlocked program still answers gRPC's pings.
type deadlocked struct{ echo }

func (deadlocked) Info(ctx context.Context) (Info, error) {
	<-ctx.Done()
	return Info{}, ctx.Err()
}

func TestAProgramThatNeverAnswersInfoIsUnavailable(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	if _, err := connect(t, deadlocked{}).Info(t.Context()); !errors.Is(err, errNoInfo) || !errors.Is(err, ErrUnavailable) {
		t.Errorf("the call ends with %v", err)
	}
}

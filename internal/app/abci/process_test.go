package abci

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnApplicationMayTakeAsLongToListenAsItLives(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		errCrash := errors.New("it has crashed after eleven minutes")
		a := &Adapter{config: Config{
			Address: "unix://" + filepath.Join(dir, "s"), Logger: slog.New(slog.DiscardHandler),
			Run: func(ctx context.Context, _ string) error {
				select {
				case <-time.After(11 * time.Minute):
					return errCrash
				case <-ctx.Done():
					return nil
				}
			},
		}}
		a.life, a.fail = context.WithCancelCause(t.Context())
		if err := a.launch(dir); !errors.Is(err, errCrash) {
			t.Errorf("the wait ended with: %v", err)
		}
		a.process.stop()
	})
}

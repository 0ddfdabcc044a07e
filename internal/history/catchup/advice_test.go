package catchup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/execute/feed"
)

func TestAnArchiveBlamesNoLossOfDataForItsKeepersFailedReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := besideBadSector(t, Config{Snapshots: true, Archive: true}, time.Hour, true)
		ctx, cancel := context.WithTimeout(t.Context(), archivePatience/2)
		defer cancel()
		go func() {
			_, err := feed.New(feed.Config{Genesis: w.genesis, Network: w, Engine: s.engine.(*engine), History: s.history, Catchup: s}).Next(ctx, 1)
			if !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("the wait ends with: %v", err)
			}
		}()
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			if status := fmt.Sprint(s.Status()); strings.Contains(status, "have lost data") {
				t.Errorf("its status is %s", status)
				cancel()
			}
		}
		if detail, keeper := s.Status().Detail, w.genesis.Validators[soleKeeper].Name; !strings.Contains(detail, keeper) {
			t.Errorf("its status does not name %s: %s", keeper, detail)
		}
		synctest.Wait()
	})
}

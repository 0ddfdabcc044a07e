package catchup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAnArchiveBlamesNoLossOfDataForItsKeepersFailedReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, s := besideBadSector(t, Config{Snapshots: true, Archive: true}, time.Hour, true)
		ctx, cancel := context.WithTimeout(t.Context(), archivePatience/2)
		defer cancel()
		waited := make(chan error)
		go func() { waited <- firstState(t, s, archivePatience/2) }()
		for ; ctx.Err() == nil; time.Sleep(time.Second) {
			if status := fmt.Sprint(s.Status()); strings.Contains(status, "have lost data") {
				t.Errorf("its status is %s", status)
				cancel()
			}
		}
		if detail, keeper := s.Status().Detail, w.genesis.Validators[soleKeeper].Name; !strings.Contains(detail, keeper) {
			t.Errorf("its status does not name %s: %s", keeper, detail)
		}
		if err := <-waited; !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("the wait ends with: %v", err)
		}
	})
}

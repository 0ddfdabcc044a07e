package catchup

import (
	"errors"
	"testing"

	"tidewater.example/megablock/internal/base/slowtest"
)

func TestAnImportThatAlwaysFailsAtOneChunkSoonTriesANewerHeight(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const tries = 10
	n := startWithApplication(t)
	app := &hoarding{Application: n.host("", false)}
	for range tries {
		if _, err := n.nodes[0].RestoreApplication(n.ctx, 0, app, 0); !errors.Is(err, errCrashed) {
			n.check(err)
			return
		}
		n.advance()
	}
	t.Errorf("it was given height %d %d times", app.height, tries)
}

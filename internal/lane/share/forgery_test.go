package share

import (
	"testing"

	"tidewater.example/megablock/internal/base/knownbug"
)

// A forgery is never ordered and pays nothing. But it counts against the application that it names, which then gets the short queue.
func TestForgeriesUseUpNoApplicationsShare(t *testing.T) {
	bug := knownbug.Expect(t, "forgeries use up the share of the application that they name")
	w, usual := newTown(4, 1), mix(speed*0.3)
	w.pace = 5 * shortQueue / 2
	w.run(8*w.pace, usual...)
	wantServed(t, 3*w.pace, usual...)

	w.run(12*w.pace, append(usual, &flow{apps: []string{"ledger"}, rate: 4 * assuredPart * speed, forged: true})...)
	wantServed(t, 3*w.pace, usual[1:]...)
	if ledger := usual[0]; ledger.admitted < ledger.sent {
		bug.Errorf("%d of %d payments were admitted", ledger.admitted, ledger.sent)
	}
}

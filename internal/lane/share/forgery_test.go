package share

import "testing"

// Neither a forgery nor a replay is ordered, so they pay nothing.
func TestForgeriesUseUpNoApplicationsShare(t *testing.T) {
	for _, junk := range []*flow{{forged: true}, {void: true}} {
		junk.apps, junk.rate, junk.source = []string{"ledger"}, 4*assuredPart*speed, "a stranger"
		w, usual := newTown(4, 1), mix(speed*0.3)
		w.pace = 5 * shortQueue / 2
		w.run(8*w.pace, usual...)
		wantServed(t, 3*w.pace, usual...)

		w.run(12*w.pace, append(usual, junk)...)
		wantServed(t, 3*w.pace, usual...)
		if junk.forged && junk.admitted > junk.sent/6 {
			t.Errorf("%d of %d forgeries were checked", junk.admitted, junk.sent)
		}
	}
}

func TestAGatewaysForgeriesHoldUpNoOtherApplication(t *testing.T) {
	usual := mix(speed * 0.3)
	newTown(4, 1).run(8*interval, append(usual, &flow{apps: []string{"ledger"}, rate: 2 * speed, forged: true})...)
	wantServed(t, 3*interval, usual[1:]...)
}

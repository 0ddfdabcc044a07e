package catchup

import (
	"testing"

	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/blame"
)

// Over slow links, the calls that one peer takes bring fewer heights than the chain decides.
func TestRequestsThatWouldWaitForTheOnlySignerGoToOthers(t *testing.T) {
	t.Parallel()
	const signer = 2
	p := newPeers(Config{Genesis: historytest.Genesis(validators, 1, window), Network: crowdMember{}}, nil)
	p.record = blame.New(p.genesis, nil, nil)
	p.noted, p.standings[signer].signed = 100, 100
	for range mesh.MaxCalls {
		if peer, _ := p.take(50, nil); peer != signer {
			t.Fatalf("peer %d is asked while the signer has a call free", peer)
		}
	}
	other, _ := p.take(50, nil)
	if other == signer {
		t.Fatal("a request waits for the signer while other peers are idle")
	}
	if peer, _ := p.take(50, map[mesh.Peer]bool{other: true}); peer != signer {
		t.Errorf("peer %d is asked after another that did not sign", peer)
	}
}

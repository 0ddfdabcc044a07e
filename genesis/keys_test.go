package genesis_test

import (
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// The release before format 5 cannot parse one.
func TestABoundPasskeyWaitsForFormat5(t *testing.T) {
	d := format.Draft{Expiry: 1, Legs: []format.Leg{{App: "a"}}}
	d.Sections = d.WithKey(&format.PublicKey{Kind: format.BoundPasskey})
	tx := must.Get(d.Blank(format.Address{1}))
	for version, want := range map[uint64]string{genesis.Format4: format.CodeNotAdopted, genesis.Format5: ""} {
		if got := (&genesis.Charter{Format: version}).CheckKeys(tx).Code; got != want {
			t.Errorf("format %d gives %q, want %q", version, got, want)
		}
	}
}

package apps_test

import (
	"slices"
	"testing"

	"tidewater.example/megablock/appkit/appkittest"
	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/internal/base/must"
)

// Validators found no new chain on such a list, but one that has begun runs on. Its first root must stay, so the first leg corrects it.
func TestTheSupplyCountsAnAccountThatIsListedTwiceOnce(t *testing.T) {
	count := func(accounts []string) (supply, held uint64) {
		network := must.Get(appkittest.New(appkittest.Config{Apps: apps.All(), Sections: apps.Genesis(len(accounts)), Accounts: accounts}))
		defer network.Close()
		network.Play(t, `
			alice: ledger transfer @bob USD 0 => invalid
			alice: ledger transfer @bob USD 1
			alice: ledger withdraw USD 1; ledger deposit @bob USD all`)
		currency := apps.Assets()[0]
		held = books(network, "ledger")[currency]
		for _, app := range apps.Names()[1:] {
			held += network.Holdings(app)[currency]
		}
		return record(network, "ledger", "supply")[0].Uint, held
	}
	if supply, held := count(funded); supply != held {
		t.Fatalf("with each account listed once, the supply is %d, and %d are held", supply, held)
	}
	if supply, held := count(slices.Concat(funded, funded[:1])); supply != held {
		t.Errorf("the supply is %d, and %d are held", supply, held)
	}
}

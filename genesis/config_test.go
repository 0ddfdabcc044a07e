package genesis_test

import (
	"errors"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// A node writes such a file for each added application whenever it starts.
func TestAFileCanHoldAnyConfigThatTheCouncilCanInstall(t *testing.T) {
	for _, depth := range []int{genesis.MaxConfigDepth, 9990, 10_000} {
		a := genesis.Application{Config: []byte(strings.Repeat("[", depth) + `"\"[{"` + strings.Repeat("]", depth))}
		file, err := (&genesis.Genesis{Applications: []genesis.Application{a}}).File()
		if err != nil || len(file) > 1<<15 || a.ConfigDepth() != depth {
			t.Errorf("depth %d counts as %d, and makes a file of %d bytes: %v", depth, a.ConfigDepth(), len(file), err)
		}
	}
}

func TestAnAccountThatIsListedTwiceIsFound(t *testing.T) {
	t.Chdir(t.TempDir())
	for last, want := range map[byte]error{2: genesis.ErrListedTwice, 4: nil} {
		g := genesis.Genesis{Accounts: must.Get(genesis.SaveAccounts("accounts.bin", []format.Address{{1}, {2}, {3}, {last}}))}
		if err := g.CheckAccounts(); !errors.Is(err, want) {
			t.Errorf("with %d for the last of four: %v", last, err)
		}
	}
}

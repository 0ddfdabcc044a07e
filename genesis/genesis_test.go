package genesis_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
)

func sample(powers ...int64) *genesis.Genesis {
	g := &genesis.Genesis{
		Network: "test", Time: time.Unix(1_800_000_000, 0), BlockInterval: genesis.Duration{Duration: time.Second}, Window: 60,
		Applications: []genesis.Application{
			{Name: "ledger", Issues: []string{"USD"}, Config: json.RawMessage(`{"each": 5}`)},
			{Name: "exchange", Holdings: map[string]uint64{"USD": 5}},
		},
	}
	for i, power := range powers {
		key := format.Address{byte(i + 2)}
		g.Validators = append(g.Validators, genesis.Validator{Power: power, ConsensusKey: key, NodeKey: key, Mesh: "host:1"})
	}
	return g
}

func TestQuorumIsMoreThanTwoThirds(t *testing.T) {
	for total := int64(1); total < 200; total++ {
		if q := sample(total).Quorum(); 3*q <= 2*total || 3*(q-1) > 2*total {
			t.Errorf("the quorum of %d is %d", total, q)
		}
	}
}

func TestSaveAndLoad(t *testing.T) {
	dir, g, accounts := t.TempDir(), sample(1, 2), []format.Address{{1}, {2}}
	var err error
	if g.Accounts, err = genesis.SaveAccounts(filepath.Join(dir, "accounts"), accounts); err != nil {
		t.Fatal(err)
	}
	if err := g.Save(filepath.Join(dir, "genesis.json")); err != nil {
		t.Fatal(err)
	}
	loaded, err := genesis.Load(filepath.Join(dir, "genesis.json"))
	if err != nil {
		t.Fatal(err)
	}
	if loaded.Validators[0].Mesh = "elsewhere:2"; loaded.Hash() != g.Hash() {
		t.Error("the hash depends on the file's layout or on directions")
	}
	if got, err := loaded.LoadAccounts(); err != nil || !slices.Equal(got, accounts) {
		t.Errorf("accounts %v, %v", got, err)
	}
	if err := os.WriteFile(filepath.Join(dir, "accounts"), make([]byte, 64), 0o644); err != nil {
		t.Fatal(err)
	}
	if _, err := loaded.LoadAccounts(); err == nil {
		t.Error("another accounts file is accepted")
	}
}

func TestValidate(t *testing.T) {
	for want, spoil := range map[string]func(*genesis.Genesis){
		"network name":           func(g *genesis.Genesis) { g.Network = "" },
		"block_interval":         func(g *genesis.Genesis) { g.BlockInterval.Duration = 0 },
		"window":                 func(g *genesis.Genesis) { g.Window = 0 },
		"powers must be":         func(g *genesis.Genesis) { g.Validators[1].Power = genesis.MaxTotalPower },
		"belongs to another":     func(g *genesis.Genesis) { g.Validators[1].NodeKey = g.Validators[0].NodeKey },
		`name "north" is taken`:  func(g *genesis.Genesis) { g.Validators[0].Name, g.Validators[1].Name = "north", "north" },
		`name "ledger" is taken`: func(g *genesis.Genesis) { g.Applications[1].Name = "ledger" },
		`"USD" is taken`:         func(g *genesis.Genesis) { g.Applications[1].Issues = []string{"USD"} },
		"no other application":   func(g *genesis.Genesis) { g.Applications[1].Holdings["EUR"] = 1 },
	} {
		g := sample(1, 1)
		spoil(g)
		if err := g.Validate(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
}

// Anyone could vote with such a key, or connect with it.
func TestValidateRefusesKeysOfSmallOrder(t *testing.T) {
	identity, notCanonical := format.Address{1}, format.Address{1, 31: 0x80}
	for _, key := range []format.Address{identity, notCanonical, {31: 0x80}} {
		voter, peer := sample(1, 1), sample(1, 1)
		voter.Validators[1].ConsensusKey = key
		peer.Validators[1].NodeKey = key
		for _, g := range []*genesis.Genesis{voter, peer} {
			if err := g.Validate(); err == nil || !strings.Contains(err.Error(), "small order") {
				t.Errorf("with the key %s: %v", key, err)
			}
		}
	}
}

func TestParseRefusesWhatFollows(t *testing.T) {
	data, _ := json.Marshal(sample(1))
	if _, err := genesis.Parse(append(data, data...)); err == nil {
		t.Error("two geneses in one file are accepted")
	}
}

func FuzzParse(f *testing.F) {
	data, _ := json.Marshal(sample(1, 2))
	f.Add(data)
	f.Fuzz(func(_ *testing.T, data []byte) {
		if g, err := genesis.Parse(data); err == nil {
			g.Hash()
		}
	})
}

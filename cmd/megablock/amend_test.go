package main

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestAConfigSurvivesTheShell(t *testing.T) {
	for config, want := range map[string]string{
		``:                 `""`,
		`""`:               `""`,
		`{"a": 1, "b": 2}`: `"{\"a\": 1, \"b\": 2}"`,
		`"{\"a\": 1}"`:     `"{\"a\": 1}"`,
	} {
		got := motionWords([]string{"install kv", "0", "singles_only", config})
		if !slices.Equal(got, []string{"install", "kv", "0", "singles_only", want}) {
			t.Errorf("the config %q gave %q", config, got)
		}
	}
}

func TestAMistypedAddressOrKeyCannotHaltTheChain(t *testing.T) {
	for name, test := range map[string]struct {
		validators int
		amend      func(genesis.Roster)
		want       string
	}{
		"one of four moves":  {4, func(r genesis.Roster) { r[0].Mesh = "new:1" }, ""},
		"the only one moves": {1, func(r genesis.Roster) { r[0].Mesh = "new:1" }, ""},
		"two APIs move":      {4, func(r genesis.Roster) { r[0].API, r[1].API = "http://new:1", "http://new:2" }, ""},
		"one leaves":         {4, func(r genesis.Roster) { r[0] = genesis.Validator{Name: "v0"} }, ""},
		"two of four move": {4, func(r genesis.Roster) { r[0].Mesh, r[1].Mesh = "new:1", "new:2" },
			"only 2 of the 3 voting power that a quorum needs is ready and stays at its mesh address, and not v0, v1"},
		"one moves, and another lacks its keys": {4, func(r genesis.Roster) { r[0].Mesh, r[1].NodeKey = "new:1", format.Address{9} },
			"only 2 of the 3 voting power that a quorum needs is ready and stays at its mesh address, and not v0, v1"},
		"one key is pasted twice": {4, func(r genesis.Roster) { r[0].ConsensusKey, r[0].NodeKey = format.Address{9}, format.Address{9} },
			"v0 would have the same consensus key and node key, which no home has"},
	} {
		var (
			old genesis.Charter
			all networkStatus
		)
		for i := range test.validators {
			v := genesis.Validator{Name: fmt.Sprint("v", i), Power: 1, ConsensusKey: format.Address{1, byte(i)}, NodeKey: format.Address{2, byte(i)}}
			v.Mesh, v.API = v.Name+":1", "http://"+v.Name+":2"
			old.Roster = append(old.Roster, v)
			all = append(all, nodeStatus{url: v.API, GetStatusResponse: &apiv1.GetStatusResponse{Validator: v.Name, Ready: true, Voting: true}})
		}
		next := genesis.Charter{Roster: slices.Clone(old.Roster)}
		test.amend(next.Roster)
		if got := strings.Join(risks(&old, &next, old.Roster, all), "; "); got != test.want {
			t.Errorf("%s: got %q, want %q", name, got, test.want)
		}
	}
}

func TestLegsAreJoinedOnlyOnceTheProgramsTakeThem(t *testing.T) {
	old := genesis.Charter{Format: genesis.Format4, Roster: genesis.Roster{{Name: "v", Power: 1, API: "http://v:2"}}, Applications: make([]genesis.Tenant, 1)}
	next := old
	next.SetJoinsLegs(0, true)
	for _, joins := range []bool{false, true} {
		all := networkStatus{{url: "http://v:2", GetStatusResponse: &apiv1.GetStatusResponse{Validator: "v", Applications: []*apiv1.ApplicationStatus{{Joins: joins}}}}}
		if got := risks(&old, &next, old.Roster, all); (got == nil) != joins {
			t.Errorf("a program that joins: %t, has the risks %q", joins, got)
		}
	}
}

func TestANewHomePrintsTheCallsThatReplaceAValidator(t *testing.T) {
	source, home := config.Home(t.TempDir()), config.Home(t.TempDir())
	succeed(t, quietly(t, source, "init"))
	var out strings.Builder
	succeed(t, (&cli{stdout: &out, stderr: &out}).execute(t, home, "init", "--join", source.GenesisFile(), "--name", "west", "--mesh", "west:1", "--api", "west:2"))
	public := func(file string) string { return format.AddressOf(must.Get(keyfile.Load(file))).Checksummed() }
	proof := genesis.ProveKeys(must.Get(genesis.Load(source.GenesisFile())).Hash(), "west",
		must.Get(keyfile.Load(home.ConsensusKeyFile())), must.Get(keyfile.Load(home.NodeKeyFile())), format.Address{})
	want := fmt.Sprintf(`'rotate west @%s @%s %v, move west "west:1" "http://west:2"'`, public(home.ConsensusKeyFile()), public(home.NodeKeyFile()), proof)
	if !strings.Contains(out.String(), want) {
		t.Errorf("it lacks %s:\n%s", want, &out)
	}
}

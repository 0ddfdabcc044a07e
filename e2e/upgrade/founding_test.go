package upgrade

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

// runWith runs a command of some release, which must succeed.
func runWith(t *testing.T, program string, args ...string) string {
	t.Helper()
	output, err := exec.CommandContext(Patient(t), program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%q: %v\n%s", args, err, output)
	}
	return string(output)
}

// edit changes a configuration as its operator would, so that today's release adds nothing to it.
func edit(v *Node, pattern, replacement string) {
	text, found := ReadFile(v.T, v.Home.ConfigFile()), regexp.MustCompile(pattern)
	if !found.MatchString(text) {
		v.T.Fatalf("%s has no %s", v.Home.ConfigFile(), pattern)
	}
	Check(v.T, os.WriteFile(v.Home.ConfigFile(), []byte(found.ReplaceAllLiteralString(text, replacement)), 0o600))
}

// foundWith has a release's own commands make some validators and an archive, of the twelve applications and any further ones.
func foundWith(t *testing.T, program string, validators int, applications ...string) *Network {
	TakeSlot(t)
	n, dir := &Network{T: t}, t.TempDir()
	t.Cleanup(func() { InspectLogs(t, dir) })
	add := func(spec testnet.NodeSpec, name string, flags ...string) *Node {
		v := &Node{Network: n, NodeSpec: spec, Name: name, Home: config.Home(filepath.Join(dir, name)), Raw: RawClient(spec.API), Program: program}
		runWith(t, program, append([]string{"init", "--home", string(v.Home), "--mesh", v.Mesh, "--api", v.API, "--admin", v.Admin}, flags...)...)
		n.Nodes = append(n.Nodes, v)
		return v
	}
	out := config.Home(filepath.Join(dir, "genesis"))
	founding := []string{
		"genesis", "--out", string(out), "--network", "old", "--block-interval", genesis.MinBlockInterval.String(),
		"--demo", "--fund", format.AddressOf(Alice).String(),
	}
	for i, application := range applications {
		section := filepath.Join(dir, fmt.Sprint("application", i, ".json"))
		Check(t, os.WriteFile(section, []byte(application), 0o600))
		founding = append(founding, "--application", section)
	}
	specs := must.Get(testnet.LocalNodes(append(slices.Repeat([]int64{1}, validators), 0)...))
	for i, spec := range specs[:validators] {
		name := fmt.Sprint("validator", i)
		founding = append(founding, add(spec, name, "--name", name).Home.Path("validator.json"))
	}
	runWith(t, program, founding...)
	archive := add(specs[validators], "archive", "--follow", out.GenesisFile(), "--archive")
	for _, v := range n.Nodes[:validators] {
		for _, file := range []string{"genesis.json", "accounts.bin"} {
			Check(t, os.WriteFile(v.Home.Path(file), []byte(ReadFile(t, out.Path(file))), 0o600))
		}
		edit(v, `(?m)^followers = .*$`, fmt.Sprintf("followers = ['%s']", format.AddressOf(archive.Key(archive.Home.NodeKeyFile()))))
	}
	n.Genesis = must.Get(genesis.Load(out.GenesisFile()))
	n.Client = n.Connect()
	return n
}

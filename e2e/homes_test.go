package e2e

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"tidewater.example/megablock/genesis"
)

// The name of the accounts' file is in no hash, so whoever passes a genesis on can change it unnoticed.
func TestAGenesisCannotMakeInitOverwriteAFile(t *testing.T) {
	dir := t.TempDir()
	network, home := filepath.Join(dir, "network"), filepath.Join(dir, "home")
	run(t, "testnet", "--out", network)
	run(t, "keys", "new", "treasurer", "--home", home)
	key := filepath.Join(home, "keys/accounts/treasurer.key")
	before := readFile(t, key)

	g, err := genesis.Load(filepath.Join(network, "genesis.json"))
	check(t, err)
	hash := g.Hash()
	g.Accounts.File = "keys/accounts/treasurer.key" // An absolute path works too.
	text, err := json.Marshal(g)
	check(t, err)
	if g.Hash() != hash {
		t.Fatal("the hash shows the change")
	}
	check(t, os.WriteFile(filepath.Join(network, "genesis.json"), text, 0o644))
	check(t, os.Rename(filepath.Join(network, "accounts.bin"), filepath.Join(network, g.Accounts.File)))

	_, _, err = try(t, "init", "--follow", filepath.Join(network, "genesis.json"), "--home", home)
	if readFile(t, key) != before {
		t.Errorf("init has overwritten the treasurer's key, for a genesis with the right hash, and ended with: %v", err)
	}
}

// The directory of testnet or dev is a client's home, which the README has people export as MEGABLOCK_HOME.
func TestInitLeavesAnExistingGenesisAlone(t *testing.T) {
	home := filepath.Join(t.TempDir(), "network")
	run(t, "testnet", "--out", home)
	files := []string{"genesis.json", "validator0/accounts.bin", "validator3/accounts.bin"}
	var before []string
	for _, file := range files {
		before = append(before, readFile(t, filepath.Join(home, file)))
	}
	_, _, _ = try(t, "init", "--name", "north", "--home", home)
	for i, file := range files {
		if readFile(t, filepath.Join(home, file)) != before[i] {
			t.Errorf("init has overwritten %s", file)
		}
	}
}

// The README has MEGABLOCK_HOME exported for dev, and operations.md then makes the one key that issues all money.
func TestDevDeletesNoKeyThatItDidNotMake(t *testing.T) {
	takeSlot(t)
	dev := exec.CommandContext(patient(t), megablock, "dev", "--validators", "1", "--block-interval", "100ms", "--json")
	dev.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	stdout, err := dev.StdoutPipe()
	check(t, err)
	check(t, dev.Start())
	var network struct{ Home string }
	check(t, json.NewDecoder(stdout).Decode(&network))
	_, warning, refusal := try(t, "keys", "new", "treasurer", "--home", network.Home)
	check(t, dev.Process.Signal(syscall.SIGTERM))
	check(t, dev.Wait())
	if _, err := os.Stat(filepath.Join(network.Home, "keys/accounts/treasurer.key")); err != nil && refusal == nil && warning == "" {
		t.Error("dev has deleted a key that 'keys new' made without a warning")
	}
}

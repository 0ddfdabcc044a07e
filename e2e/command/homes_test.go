package command

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
)

// The name of the accounts' file is in no hash, so whoever passes a genesis on can change it unnoticed.
func TestAGenesisCannotMakeInitOverwriteAFile(t *testing.T) {
	dir := t.TempDir()
	network, home := filepath.Join(dir, "network"), filepath.Join(dir, "home")
	Run(t, "testnet", "--out", network)
	Run(t, "keys", "new", "treasurer", "--home", home)
	key := filepath.Join(home, "keys/accounts/treasurer.key")
	before := ReadFile(t, key)

	g, err := genesis.Load(filepath.Join(network, "genesis.json"))
	Check(t, err)
	hash := g.Hash()
	g.Accounts.File = "keys/accounts/treasurer.key" // An absolute path works too.
	text, err := json.Marshal(g)
	Check(t, err)
	if g.Hash() != hash {
		t.Fatal("the hash shows the change")
	}
	Check(t, os.WriteFile(filepath.Join(network, "genesis.json"), text, 0o644))
	Check(t, os.Rename(filepath.Join(network, "accounts.bin"), filepath.Join(network, g.Accounts.File)))

	_, _, err = Try(t, "init", "--follow", filepath.Join(network, "genesis.json"), "--home", home)
	if ReadFile(t, key) != before {
		t.Errorf("init has overwritten the treasurer's key, for a genesis with the right hash, and ended with: %v", err)
	}
}

// The directory of testnet or dev is a client's home, which the README has people export as MEGABLOCK_HOME.
func TestInitLeavesAnExistingGenesisAlone(t *testing.T) {
	home := filepath.Join(t.TempDir(), "network")
	Run(t, "testnet", "--out", home)
	files := []string{"genesis.json", "validator0/accounts.bin", "validator3/accounts.bin"}
	var before []string
	for _, file := range files {
		before = append(before, ReadFile(t, filepath.Join(home, file)))
	}
	_, _, _ = Try(t, "init", "--name", "north", "--home", home)
	for i, file := range files {
		if ReadFile(t, filepath.Join(home, file)) != before[i] {
			t.Errorf("init has overwritten %s", file)
		}
	}
}

// The README has MEGABLOCK_HOME exported for dev, and operations.md then makes the one key that issues all money.
func TestDevDeletesNoKeyThatItDidNotMake(t *testing.T) {
	TakeSlot(t)
	dev := exec.CommandContext(Patient(t), Megablock(), "dev", "--validators", "1", "--block-interval", "100ms", "--json")
	dev.Env = append(os.Environ(), "TMPDIR="+t.TempDir())
	stdout, err := dev.StdoutPipe()
	Check(t, err)
	Check(t, dev.Start())
	var network struct{ Home string }
	Check(t, json.NewDecoder(stdout).Decode(&network))
	_, warning, refusal := Try(t, "keys", "new", "treasurer", "--home", network.Home)
	Check(t, dev.Process.Signal(syscall.SIGTERM))
	Check(t, dev.Wait())
	if _, err := os.Stat(filepath.Join(network.Home, "keys/accounts/treasurer.key")); err != nil && refusal == nil && warning == "" {
		t.Error("dev has deleted a key that 'keys new' made without a warning")
	}
}

package upgrade

import (
	"path/filepath"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

func TestAnApplicationOverTLSAdmitsItsNodeAfterARotation(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	n.SetBlockInterval(genesis.MinBlockInterval) // The application must know the final genesis.
	v, dir, address := n.Nodes[0], t.TempDir(), "tls:"+must.Get(testnet.FreeAddresses(1))[0]
	key, keyFile := testnet.Key("", ""), filepath.Join(dir, "ledger.key")
	Check(t, keyfile.Save(keyFile, key))
	v.Configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Address: address, Key: format.AddressOf(key)}}
	})
	Spawn(t, filepath.Join(dir, "log"), nil, "app", "ledger", "--", "--genesis", v.Home.GenesisFile(), "--dir", filepath.Join(dir, "state"),
		"--listen", address, "--key", keyFile, "--node-key", n.Genesis.Validators[0].NodeKey.String())
	c := convene(n)
	c.pass(nextKeys(v))
	var since string
	Await(t, "the ledger's verdict on the new key", func() bool {
		_, since, _ = strings.Cut(v.Logs(), "opening the node again")
		return strings.Contains(since, "application is running") || strings.Contains(since, "bad certificate")
	})
	WantText(t, since, "application is running")
	_, err := n.Client.Submit(Patient(t), Tip())
	Check(t, err)
}

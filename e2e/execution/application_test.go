package execution

import (
	"path/filepath"
	"testing"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
)

func TestAFaultyApplicationIsFoundReplayedAndMended(t *testing.T) {
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 1, 1, 1)
	serve := func(v *Node, command ...string) {
		v.Configure(func(c *config.Config) { c.Applications = map[string]config.Application{"counter": {Command: command}} })
	}
	for _, v := range n.Nodes {
		serve(v, Self(t))
	}
	faulty := n.Nodes[3]
	serve(faulty, "env", "COUNTER_IS_FAULTY=yes", Self(t))
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)

	receipt, err := n.Client.Submit(Patient(t), SignedBy(Alice, client.Leg("counter", "add", format.Uint(7))))
	Check(t, err)
	var evidence string
	Await(t, "the alarm", func() bool {
		for _, d := range faulty.Status().GetDisagreements() {
			evidence = d.Evidence
		}
		return evidence != ""
	})
	home := string(faulty.Home)
	WantText(t, AwaitFailingStatus(t, home, "differs from the committed one"), "ALARM", "dissent on counter", evidence)
	RunFailing(t, "stop it first", "replay", "--home", home, evidence)

	faulty.Process.Stop()
	WantText(t, Run(t, "replay", "--home", home, evidence), "reaches it: false", "0 transactions replay differently")
	serve(faulty, Self(t))
	WantText(t, Run(t, "replay", "--home", home, evidence), "reaches it: true", receipt.ID.String(), "add 7", "count = 7")

	Start(faulty)
	AwaitReady(faulty)
	_, err = n.Connect(faulty).Query(Patient(t), client.Query{Application: "counter", Key: format.EncodeCall("count")},
		client.ReadOptions{MinHeight: receipt.Height})
	Check(t, err)
}

func TestTLSToAnApplicationAndToClients(t *testing.T) {
	n := NewNetwork(t, 1)
	v, dir := n.Nodes[0], t.TempDir()
	address, err := testnet.FreeAddresses(1)
	Check(t, err)
	key, keyFile := testnet.Key("", ""), filepath.Join(dir, "ledger.key")
	Check(t, keyfile.Save(keyFile, key))
	WriteCertificate(t, v.Home)
	v.Configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Address: "tls:" + address[0], Key: format.AddressOf(key)}}
		c.API.TLSCertificate, c.API.TLSKey = "api.pem", "api.key"
	})
	Start(v)
	Spawn(t, v.Home.LogFile("ledger"), nil, "app", "ledger", "--", "--genesis", v.Home.GenesisFile(), "--dir", filepath.Join(dir, "state"),
		"--listen", "tls:"+address[0], "--key", keyFile, "--node-key", n.Genesis.Validators[0].NodeKey.String())

	Check(t, keyfile.Save(v.Home.AccountKeyFile("alice"), Alice))
	secure := []string{"--home", string(v.Home), "--ca", v.Home.Path("api.pem"), "--timeout", Patience.String()}
	Run(t, append([]string{"status", "--wait"}, secure...)...)
	Run(t, append([]string{"tx", "--node", "https://" + v.API, "--from", "alice", "ledger burn USD 1"}, secure...)...)
	RunFailing(t, "unknown authority", "status", "--home", string(v.Home))
}

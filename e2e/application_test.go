package e2e

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/keyfile"
	"tidewater.example/megablock/internal/node/testnet"
)

var count = appkit.NewCell[uint64]("count")

// counter is an application of one's own, which the test's own program serves.
func counter(faulty bool) appkit.App {
	return appkit.App{Name: "counter", Run: appkit.Methods{
		"add": appkit.Method(func(leg *appkit.Leg, n uint64) error {
			if faulty {
				n++
			}
			count.Set(leg, appkit.Add(count.Get(leg), n))
			return nil
		}),
	}.Run}
}

func self(t *testing.T) string {
	path, err := os.Executable()
	check(t, err)
	return path
}

func TestAFaultyApplicationIsFoundReplayedAndMended(t *testing.T) {
	n := newNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 1, 1, 1)
	serve := func(v *node, command ...string) {
		v.configure(func(c *config.Config) { c.Applications = map[string]config.Application{"counter": {Command: command}} })
	}
	for _, v := range n.nodes {
		serve(v, self(t))
	}
	faulty := n.nodes[3]
	serve(faulty, "env", "COUNTER_IS_FAULTY=yes", self(t))
	start(n.nodes...)
	awaitReady(n.nodes...)

	receipt, err := n.client.Submit(patient(t), signedBy(alice, client.Leg("counter", "add", format.Uint(7))))
	check(t, err)
	var evidence string
	await(t, "the alarm", func() bool {
		for _, d := range faulty.status().GetDisagreements() {
			evidence = d.Evidence
		}
		return evidence != ""
	})
	home := string(faulty.home)
	wantText(t, awaitFailingStatus(t, home, "differs from the committed one"), "ALARM", "dissent on counter", evidence)
	runFailing(t, "stop it first", "replay", "--home", home, evidence)

	faulty.process.stop()
	wantText(t, run(t, "replay", "--home", home, evidence), "reaches it: false", "0 transactions replay differently")
	serve(faulty, self(t))
	wantText(t, run(t, "replay", "--home", home, evidence), "reaches it: true", receipt.ID.String(), "add 7", "count = 7")

	start(faulty)
	awaitReady(faulty)
	_, err = n.connect(faulty).Query(patient(t), client.Query{Application: "counter", Key: format.EncodeCall("count")},
		client.ReadOptions{MinHeight: receipt.Height})
	check(t, err)
}

func TestTLSToAnApplicationAndToClients(t *testing.T) {
	n := newNetwork(t, 1)
	v, dir := n.nodes[0], t.TempDir()
	address, err := testnet.FreeAddresses(1)
	check(t, err)
	key, keyFile := testnet.Key("", ""), filepath.Join(dir, "ledger.key")
	check(t, keyfile.Save(keyFile, key))
	writeCertificate(t, v.home)
	v.configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"ledger": {Address: "tls:" + address[0], Key: format.AddressOf(key)}}
		c.API.TLSCertificate, c.API.TLSKey = "api.pem", "api.key"
	})
	start(v)
	spawn(t, v.home.LogFile("ledger"), nil, "app", "ledger", "--", "--genesis", v.home.GenesisFile(), "--dir", filepath.Join(dir, "state"),
		"--listen", "tls:"+address[0], "--key", keyFile, "--node-key", n.genesis.Validators[0].NodeKey.String())

	check(t, keyfile.Save(v.home.AccountKeyFile("alice"), alice))
	secure := []string{"--home", string(v.home), "--ca", v.home.Path("api.pem"), "--timeout", patience.String()}
	run(t, append([]string{"status", "--wait"}, secure...)...)
	run(t, append([]string{"tx", "--node", "https://" + v.API, "--from", "alice", "ledger burn USD 1"}, secure...)...)
	runFailing(t, "unknown authority", "status", "--home", string(v.home))
}

func writeCertificate(t *testing.T, home config.Home, names ...string) {
	public, private, err := ed25519.GenerateKey(nil)
	check(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	if len(names) > 0 {
		template.DNSNames, template.IPAddresses = names, nil
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	check(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	check(t, err)
	check(t, os.WriteFile(home.Path("api.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	check(t, os.WriteFile(home.Path("api.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
}

package harness

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"net"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

var Count = appkit.NewCell[uint64]("count")

// Counter is an application of one's own, which the test's own program serves.
func Counter(faulty bool) appkit.App {
	return appkit.App{Name: "counter", Run: appkit.Methods{
		"add": appkit.Method(func(leg *appkit.Leg, n uint64) error {
			if faulty {
				n++
			}
			Count.Set(leg, appkit.Add(Count.Get(leg), n))
			return nil
		}),
	}.Run}
}

func Self(t *testing.T) string {
	path, err := os.Executable()
	Check(t, err)
	return path
}

func WriteCertificate(t *testing.T, home config.Home, names ...string) {
	public, private, err := ed25519.GenerateKey(nil)
	Check(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().Add(24 * time.Hour), IPAddresses: []net.IP{{127, 0, 0, 1}}}
	if len(names) > 0 {
		template.DNSNames, template.IPAddresses = names, nil
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	Check(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(private)
	Check(t, err)
	Check(t, os.WriteFile(home.Path("api.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	Check(t, os.WriteFile(home.Path("api.key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
}

// Upgraded returns the counter's second release, which adds a hundred to each sum,
// if it is told from which height that runs.
func Upgraded(app appkit.App, from string) appkit.App {
	if from == "" {
		return app
	}
	app.RulesFrom = map[string]format.Height{"testnet": format.Height(must.Get(strconv.Atoi(from)))}
	first := app.Run
	app.Run = func(leg *appkit.Leg) error {
		Count.Set(leg, Count.Get(leg)+100)
		return first(leg)
	}
	return app
}

// Amended returns the release that adds a hundred to each sum under rules 2, if it is told the oldest rules that it keeps.
func Amended(app appkit.App, oldest string) appkit.App {
	if oldest == "" {
		return app
	}
	app.Rules, app.OldestRules = 2, must.Get(strconv.ParseUint(oldest, 10, 64))
	first := app.Run
	app.Run = func(leg *appkit.Leg) error {
		if leg.Rules >= 2 && leg.Sender != (format.Address{}) && os.Getenv("COUNTER_HANGS") != "" {
			time.Sleep(time.Hour)
		}
		if leg.Rules >= 2 || app.OldestRules == 2 {
			Count.Set(leg, Count.Get(leg)+100)
		}
		return first(leg)
	}
	return app
}

// Botched returns a release whose rules 2 have a flaw, if it is told one: it "rejects" every call, or "diverges"
// from the release that has "none". Its rules 3 are sound.
func Botched(app appkit.App, flaw string) appkit.App {
	if flaw == "" {
		return app
	}
	app = Amended(app, "0")
	app.Rules = 3
	sound := app.Run
	app.Run = func(leg *appkit.Leg) error {
		if leg.Rules == 2 && flaw != "none" {
			Count.Set(leg, Count.Get(leg)+1)
			if flaw == "rejects" {
				return appkit.Reject("botched", "the count cannot be migrated")
			}
		}
		return sound(leg)
	}
	return app
}

var (
	AddSeven   = SignedBy(Alice, client.Leg("counter", "add", format.Uint(7)))
	CountQuery = client.Query{Application: "counter", Key: format.EncodeCall("count")}
)

// StartCounters starts four validators of the counter, of which the last few are faulty.
func StartCounters(t *testing.T, faulty int) *Network {
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 1, 1, 1)
	for i, v := range n.Nodes {
		if v.ServeCounter(Self(t)); i >= len(n.Nodes)-faulty {
			v.ServeCounter("env", "COUNTER_IS_FAULTY=yes", Self(t))
		}
		v.Configure(func(c *config.Config) { c.History.Archive = true })
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	return n
}

func (v *Node) ServeCounter(command ...string) {
	v.Configure(func(c *config.Config) { c.Applications = map[string]config.Application{"counter": {Command: command}} })
}

func (v *Node) Shows(kind apiv1.Disagreement_Kind) bool {
	return slices.ContainsFunc(v.Status().GetDisagreements(), func(d *apiv1.Disagreement) bool { return d.Kind == kind })
}

func (n *Network) Highest() (height format.Height) {
	for _, v := range n.Nodes {
		height = max(height, format.Height(v.Status().GetHeight()))
	}
	return height
}

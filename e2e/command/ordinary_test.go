package command

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func wantExit(t *testing.T, status int, text string, args ...string) {
	t.Helper()
	stdout, stderr, err := Try(t, args...)
	got := 0
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		got = exit.ExitCode()
	}
	if got != status {
		t.Errorf("%v ends with status %d, want %d: %s%s", args, got, status, stdout, stderr)
	}
	WantText(t, stdout+stderr, text)
}

func TestAnArchiveProvesThatAPaymentWasNeverSent(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 0)
	n.SetWindow(40)
	validator, archive := n.Nodes[0], n.Nodes[1]
	validator.Configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	paid := must.Get(n.Client.Submit(Patient(t), Payment()))
	nonsense := Payment()
	nonsense.Legs = []format.Leg{{App: "ledger", Call: format.EncodeCall("nonsense")}}
	rejected := must.Get(n.Client.Submit(Patient(t), nonsense))
	unsent := must.Get(n.Client.Sign(Payment()))
	Await(t, "the validator to prune", func() bool { return validator.StateOf(unsent.ID) == apiv1.Fate_STATE_PRUNED })

	receipt := func(id format.ID, flags ...string) []string {
		return append([]string{"receipt", id.String(), "--home", string(validator.Home), "--timeout", Patience.String()}, flags...)
	}
	wantExit(t, 3, "pruned", receipt(unsent.ID)...)
	wantExit(t, 1, "safe to sign anew", receipt(unsent.ID, "--node", archive.API)...)
	wantExit(t, 1, "safe to sign anew", receipt(unsent.ID, "--node", validator.API+","+archive.API)...)
	wantExit(t, 0, "applied", receipt(paid.ID, "--node", archive.API)...)
	wantExit(t, 1, "unknown_method", receipt(rejected.ID, "--node", archive.API)...)
	wantExit(t, 3, "it may yet settle", receipt(format.ID{3: 1})...)
	if lapsed, err := n.Connect(archive).ProveLapse(Patient(t), paid.ID, client.Route{}); lapsed || err != nil {
		t.Errorf("a payment that applied is called lapsed: %v, %v", lapsed, err)
	}
	if lapsed, err := n.Client.ProveLapse(Patient(t), paid.ID, client.Route{}); lapsed || err == nil {
		t.Errorf("a payment is called lapsed without its heights: %v, %v", lapsed, err)
	}
}

func TestAChainWaitsForTheTimeOfItsGenesis(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1, 1)
	launch := time.Now().Add(20 * time.Second).UTC()
	n.EditGenesis(func(g *genesis.Genesis) { g.Time = launch })
	Start(n.Nodes...)
	n.Nodes[0].AwaitHeight(1)
	if early := time.Until(launch); early > 0 {
		t.Errorf("the first height came %v early", early)
	}
	AwaitReady(n.Nodes...)
}

func TestCommandsNameWhatStandsBetweenThemAndANode(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	v := n.Nodes[0]
	Start(v)
	AwaitReady(v)
	Run(t, "keys", "new", "dave", "--home", string(v.Home))
	pay := []string{"tx", "--home", string(v.Home), "--timeout", Patience.String(), "--from", "dave", "ledger burn USD 1"}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: v.API})

	t.Run("a proxy without HTTP/2", func(t *testing.T) {
		server := httptest.NewServer(proxy)
		defer server.Close()
		Run(t, "status", "--node", server.URL)
		wantExit(t, 1, "needs HTTP/2", append(pay, "--node", server.URL)...)
	})
	t.Run("a proxy with HTTP/2 only in front", func(t *testing.T) {
		server := httptest.NewUnstartedServer(proxy)
		server.EnableHTTP2 = true
		server.StartTLS()
		defer server.Close()
		ca := filepath.Join(t.TempDir(), "ca.pem")
		Check(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
		wantExit(t, 3, "needs HTTP/2", append(pay, "--node", server.URL, "--ca", ca)...) // The proxy has seen its bytes.
	})
	t.Run("an unknown stream", func(t *testing.T) {
		var protocols http.Protocols
		protocols.SetUnencryptedHTTP2(true)
		stream := connect.NewClient[apiv1.GetStatusRequest, apiv1.GetStatusResponse](&http.Client{Transport: &http.Transport{Protocols: &protocols}},
			"http://"+v.API+"/some.v1.Service/Converse", connect.WithGRPC()).CallBidiStream(Patient(t))
		_ = stream.Send(&apiv1.GetStatusRequest{}) // Receive tells of a failure.
		if _, err := stream.Receive(); connect.CodeOf(err) != connect.CodeUnimplemented {
			t.Errorf("got %v", err)
		}
		_ = errors.Join(stream.CloseRequest(), stream.CloseResponse())
	})
	t.Run("TLS behind an http address", func(t *testing.T) {
		StopCleanly(v)
		WriteCertificate(t, v.Home, "localhost")
		v.Configure(func(c *config.Config) { c.API.TLSCertificate, c.API.TLSKey = "api.pem", "api.key" })
		Start(v)
		Await(t, "the port to open", func() bool {
			conn, err := tls.Dial("tcp", v.API, &tls.Config{InsecureSkipVerify: true})
			return err == nil && conn.Close() == nil
		})
		wantExit(t, 1, "serves TLS: write https://", pay...)
	})
}

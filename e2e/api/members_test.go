package api

import (
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"connectrpc.com/connect"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// The validator knows a member by its certificate. The follower has no TLS, and knows one by its token.
func TestNodesThatServeOnlyMembers(t *testing.T) {
	const token = "a-token-for-the-follower"
	n := NewNetwork(t, 1, 0)
	v, follower, member := n.Nodes[0], n.Nodes[1], config.Home(n.ClientHome())
	WriteCertificate(t, v.Home)
	WriteCertificate(t, member)
	pair, err := tls.LoadX509KeyPair(member.Path("api.pem"), member.Path("api.key"))
	Check(t, err)
	v.Configure(func(c *config.Config) {
		c.API.TLSCertificate, c.API.TLSKey = "api.pem", "api.key"
		c.API.Members = map[string]config.Member{"bank": {Certificates: []format.Hash{sha256.Sum256(pair.Certificate[0])}}}
	})
	follower.Configure(func(c *config.Config) {
		c.Log.Level = slog.LevelDebug
		c.API.Members = map[string]config.Member{"bank": {Tokens: []format.Hash{sha256.Sum256([]byte(token))}}}
	})
	Start(v, follower)
	Await(t, "a stranger's probe to find the follower ready", func() bool {
		response, err := http.Get("http://" + follower.API + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})

	secure, plain := "https://"+v.API, "http://"+follower.API
	Check(t, keyfile.Save(member.AccountKeyFile("alice"), Alice))
	Check(t, os.WriteFile(member.Path("both.pem"), []byte(ReadFile(t, member.Path("api.pem"))+ReadFile(t, member.Path("api.key"))), 0o600))
	Check(t, os.WriteFile(member.Path("tokens"), []byte(plain+" "+token+"\n"), 0o600))
	for url, credential := range map[string]string{secure: "--cert=" + member.Path("both.pem"), plain: "--tokens=" + member.Path("tokens")} {
		flags := []string{"--home", string(member), "--node", url, "--ca", v.Home.Path("api.pem"), "--timeout", Patience.String()}
		Run(t, append([]string{"status", "--wait", credential}, flags...)...)
		Run(t, append([]string{"tx", "--from", "alice", "ledger burn USD 1", credential}, flags...)...)
		RunFailing(t, "serves only its members", append([]string{"status"}, flags...)...)
		RunFailing(t, "serves only its members", append([]string{"block"}, flags...)...)
	}

	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(ReadFile(t, v.Home.Path("api.pem"))))
	c, err := client.New(client.Config{
		Genesis:   n.Genesis,
		Endpoints: []client.Endpoint{{URL: secure}, {URL: plain, Token: token}}, // it is a stranger to the first
		TLS:       &tls.Config{RootCAs: roots},
	})
	Check(t, err)
	defer c.Close()
	(&Books{Network: n}).Pay(c)
	if strings.Contains(ReadFile(t, follower.Home.Path("node.log")), token) {
		t.Error("the token is in the log")
	}
}

func TestStatusDoesNotWaitForANodeThatWillNeverAnswerIt(t *testing.T) {
	const token = "the-operators-token"
	v := NewNetwork(t, 1).Nodes[0]
	WriteCertificate(t, v.Home, "validator.example")
	v.Configure(func(c *config.Config) {
		c.API.TLSCertificate, c.API.TLSKey = "api.pem", "api.key"
		c.API.Members = map[string]config.Member{"operator": {Tokens: []format.Hash{sha256.Sum256([]byte(token))}}}
	})
	Check(t, os.WriteFile(v.Home.Path("tokens"), []byte("https://"+v.API+" "+token+"\n"), 0o600))
	Start(v)
	wait := func(flags ...string) []string {
		return append([]string{"status", "--wait", "--home", string(v.Home), "--timeout", Patience.String()}, flags...)
	}
	ca, tokens := "--ca="+v.Home.Path("api.pem"), "--tokens="+v.Home.Path("tokens")
	Run(t, wait(ca, tokens)...)
	RunFailing(t, "serves only its members", wait(ca)...)
	RunFailing(t, "--ca", wait(tokens)...)
	RunFailing(t, "--ca", wait(ca, tokens, "--node", "https://"+v.API)...) // Another's node must have the name that it is called by.
}

func TestAConfigurationThatHasLostItsMembersServesNobody(t *testing.T) {
	n := NewNetwork(t, 1)
	v := n.Nodes[0]
	cut := ReadFile(t, v.Home.ConfigFile())
	whole := fmt.Sprintf("%s\n[api.members.bank]\ntoken_hashes = ['%s']\n", cut, format.Sum([]byte("a secret")))
	Check(t, os.WriteFile(v.Home.ConfigFile(), []byte(whole), 0o644))
	Start(v)
	Await(t, "the node to be ready", func() bool {
		response, err := http.Get("http://" + v.API + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	Kill(v)

	Check(t, os.WriteFile(v.Home.ConfigFile(), []byte(cut), 0o644))
	RunFailing(t, "has served only members", "start", "--home", string(v.Home))
	Check(t, os.Remove(v.Home.MembersMark()))
	Start(v)
	(&Books{Network: n}).Pay(n.Client)
}

// The flood comes from the payer's own address.
func TestAStormOfReadsIsAnsweredOrToldWhenToRetryWhilePaymentsSettle(t *testing.T) {
	n := StartNetwork(t, 1)
	v, b := n.Nodes[0], &Books{Network: n}
	height := b.Pay(n.Client)
	lookup := &apiv1.GetReceiptsRequest{Proof: &apiv1.Proof{}}
	for range 256 {
		lookup.Ids = append(lookup.Ids, b.Entries[0].ID.String())
	}
	tx, err := format.Draft{Genesis: n.Genesis.Hash(), Expiry: height, Legs: Payment().Legs}.Sign(Alice)
	Check(t, err)
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true) // so that the storm does not use up the machine's ports
	raw := apiv1connect.NewNodeServiceClient(&http.Client{Transport: &http.Transport{Protocols: &protocols}}, "http://"+v.API)
	var storm sync.WaitGroup
	calm := make(chan struct{})
	defer storm.Wait()
	defer close(calm)
	for _, read := range []func() error{
		func() error { return failure(Ask(raw.GetReceipts, lookup)) },
		func() error { return failure(Ask(raw.DryRun, &apiv1.DryRunRequest{Transaction: tx.Bytes})) },
		func() error {
			return failure(Ask(raw.GetMegablock, &apiv1.GetMegablockRequest{Height: uint64(height), WithTransactions: true}))
		},
	} {
		for range 16 {
			storm.Go(func() {
				for {
					if err := read(); err != nil && retryHint(err) == 0 {
						t.Errorf("neither an answer nor a time to retry: %v", err)
						return
					}
					select {
					case <-calm:
						return
					default:
					}
				}
			})
		}
	}
	for range 10 {
		b.Pay(n.Client)
	}
	b.CheckNewest(v)
}

func failure[R any](_ R, err error) error { return err }

func retryHint(err error) (milliseconds uint32) {
	if failed, ok := errors.AsType[*connect.Error](err); ok && len(failed.Details()) == 1 {
		detail, _ := failed.Details()[0].Value()
		refusal, _ := detail.(*apiv1.Error)
		return refusal.GetRetryAfterMs()
	}
	return 0
}

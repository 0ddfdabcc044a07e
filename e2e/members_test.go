package e2e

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
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/keyfile"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// The validator knows a member by its certificate. The follower has no TLS, and knows one by its token.
func TestNodesThatServeOnlyMembers(t *testing.T) {
	const token = "a-token-for-the-follower"
	n := newNetwork(t, 1, 0)
	v, follower, member := n.nodes[0], n.nodes[1], config.Home(n.clientHome())
	writeCertificate(t, v.home)
	writeCertificate(t, member)
	pair, err := tls.LoadX509KeyPair(member.Path("api.pem"), member.Path("api.key"))
	check(t, err)
	v.configure(func(c *config.Config) {
		c.API.TLSCertificate, c.API.TLSKey = "api.pem", "api.key"
		c.API.Members = map[string]config.Member{"bank": {Certificates: []format.Hash{sha256.Sum256(pair.Certificate[0])}}}
	})
	follower.configure(func(c *config.Config) {
		c.Log.Level = slog.LevelDebug
		c.API.Members = map[string]config.Member{"bank": {Tokens: []format.Hash{sha256.Sum256([]byte(token))}}}
	})
	start(v, follower)
	await(t, "a stranger's probe to find the follower ready", func() bool {
		response, err := http.Get("http://" + follower.API + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})

	secure, plain := "https://"+v.API, "http://"+follower.API
	check(t, keyfile.Save(member.AccountKeyFile("alice"), alice))
	check(t, os.WriteFile(member.Path("both.pem"), []byte(readFile(t, member.Path("api.pem"))+readFile(t, member.Path("api.key"))), 0o600))
	check(t, os.WriteFile(member.Path("tokens"), []byte(plain+" "+token+"\n"), 0o600))
	for url, credential := range map[string]string{secure: "--cert=" + member.Path("both.pem"), plain: "--tokens=" + member.Path("tokens")} {
		flags := []string{"--home", string(member), "--node", url, "--ca", v.home.Path("api.pem"), "--timeout", patience.String()}
		run(t, append([]string{"status", "--wait", credential}, flags...)...)
		run(t, append([]string{"tx", "--from", "alice", "ledger burn USD 1", credential}, flags...)...)
		runFailing(t, "serves only its members", append([]string{"status"}, flags...)...)
		runFailing(t, "serves only its members", append([]string{"block"}, flags...)...)
	}

	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(readFile(t, v.home.Path("api.pem"))))
	c, err := client.New(client.Config{
		Genesis:   n.genesis,
		Endpoints: []client.Endpoint{{URL: secure}, {URL: plain, Token: token}}, // it is a stranger to the first
		TLS:       &tls.Config{RootCAs: roots},
	})
	check(t, err)
	defer c.Close()
	(&books{network: n}).pay(c)
	if strings.Contains(readFile(t, follower.home.Path("node.log")), token) {
		t.Error("the token is in the log")
	}
}

func TestStatusDoesNotWaitForANodeThatWillNeverAnswerIt(t *testing.T) {
	const token = "the-operators-token"
	v := newNetwork(t, 1).nodes[0]
	writeCertificate(t, v.home, "validator.example")
	v.configure(func(c *config.Config) {
		c.API.TLSCertificate, c.API.TLSKey = "api.pem", "api.key"
		c.API.Members = map[string]config.Member{"operator": {Tokens: []format.Hash{sha256.Sum256([]byte(token))}}}
	})
	check(t, os.WriteFile(v.home.Path("tokens"), []byte("https://"+v.API+" "+token+"\n"), 0o600))
	start(v)
	wait := func(flags ...string) []string {
		return append([]string{"status", "--wait", "--home", string(v.home), "--timeout", patience.String()}, flags...)
	}
	ca, tokens := "--ca="+v.home.Path("api.pem"), "--tokens="+v.home.Path("tokens")
	run(t, wait(ca, tokens)...)
	runFailing(t, "serves only its members", wait(ca)...)
	runFailing(t, "--ca", wait(tokens)...)
	runFailing(t, "--ca", wait(ca, tokens, "--node", "https://"+v.API)...) // Another's node must have the name that it is called by.
}

func TestAConfigurationThatHasLostItsMembersServesNobody(t *testing.T) {
	n := newNetwork(t, 1)
	v := n.nodes[0]
	cut := readFile(t, v.home.ConfigFile())
	whole := fmt.Sprintf("%s\n[api.members.bank]\ntoken_hashes = ['%s']\n", cut, format.Sum([]byte("a secret")))
	check(t, os.WriteFile(v.home.ConfigFile(), []byte(whole), 0o644))
	start(v)
	await(t, "the node to be ready", func() bool {
		response, err := http.Get("http://" + v.API + "/readyz")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	})
	kill(v)

	check(t, os.WriteFile(v.home.ConfigFile(), []byte(cut), 0o644))
	runFailing(t, "has served only members", "start", "--home", string(v.home))
	check(t, os.Remove(v.home.MembersMark()))
	start(v)
	(&books{network: n}).pay(n.client)
}

// The flood comes from the payer's own address.
func TestAStormOfReadsIsAnsweredOrToldWhenToRetryWhilePaymentsSettle(t *testing.T) {
	n := startNetwork(t, 1)
	v, b := n.nodes[0], &books{network: n}
	height := b.pay(n.client)
	lookup := &apiv1.GetReceiptsRequest{Proof: &apiv1.Proof{}}
	for range 256 {
		lookup.Ids = append(lookup.Ids, b.entries[0].ID.String())
	}
	tx, err := format.Draft{Genesis: n.genesis.Hash(), Expiry: height, Legs: payment().Legs}.Sign(alice)
	check(t, err)
	var protocols http.Protocols
	protocols.SetUnencryptedHTTP2(true) // so that the storm does not use up the machine's ports
	raw := apiv1connect.NewNodeServiceClient(&http.Client{Transport: &http.Transport{Protocols: &protocols}}, "http://"+v.API)
	var storm sync.WaitGroup
	calm := make(chan struct{})
	defer storm.Wait()
	defer close(calm)
	for _, read := range []func() error{
		func() error { return failure(ask(raw.GetReceipts, lookup)) },
		func() error { return failure(ask(raw.DryRun, &apiv1.DryRunRequest{Transaction: tx.Bytes})) },
		func() error {
			return failure(ask(raw.GetMegablock, &apiv1.GetMegablockRequest{Height: uint64(height), WithTransactions: true}))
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
		b.pay(n.client)
	}
	b.checkNewest(v)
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

package api

import (
	"crypto/sha256"
	"crypto/tls"
	"os"
	"strings"
	"testing"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func refusesStrangers(v *Node) bool {
	_, err := Ask(v.Raw.GetMegablock, &apiv1.GetMegablockRequest{Height: 1})
	return ErrorCode(err) == apiv1.ErrorCode_ERROR_CODE_NOT_A_MEMBER
}

func TestAFollowerLetsNoStrangerIntoANetworkOfMembers(t *testing.T) {
	n := NewNetwork(t, 1, 0)
	v, follower, b := n.Nodes[0], n.Nodes[1], &Books{Network: n}
	v.Configure(func(c *config.Config) {
		c.API.Members = map[string]config.Member{"bank": {Tokens: []format.Hash{sha256.Sum256([]byte("a token"))}}}
	})
	tx := must.Get(format.Draft{Genesis: n.Genesis.Hash(), Expiry: n.Genesis.Window, Legs: Payment().Legs}.Sign(Alice))
	neverServes := func() bool {
		_, submitted := Ask(follower.Raw.Submit, &apiv1.SubmitRequest{Transaction: tx.Bytes})
		_, read := Ask(follower.Raw.GetMegablock, &apiv1.GetMegablockRequest{Height: 1})
		if submitted == nil || read == nil {
			t.Fatalf("a stranger's submission gets %v, and its read %v", submitted, read)
		}
		return refusesStrangers(follower)
	}
	Start(v, follower)
	Await(t, "a new follower to refuse strangers", neverServes)
	RunFailing(t, "api.serve_anyone", "status", "--home", string(follower.Home))

	follower.Configure(func(c *config.Config) { c.API.ServeAnyone = true })
	AwaitReady(follower)
	b.Pay(n.Connect(follower))

	Kill(v, follower)
	follower.Configure(func(c *config.Config) { c.API.ServeAnyone = false })
	Start(follower)
	Await(t, "it to refuse them with no validator to ask", neverServes)

	v.Configure(func(c *config.Config) { c.API.Members = nil })
	Check(t, os.Remove(v.Home.MembersMark()))
	Start(v)
	AwaitReady(follower)
	b.Pay(n.Connect(follower))
}

func TestFollowersComeAndGoWithoutARestart(t *testing.T) {
	n := NewNetwork(t, 1, 0)
	v, follower, b := n.Nodes[0], n.Nodes[1], &Books{Network: n}
	var listed []format.Address
	swap := func(c *config.Config) { listed, c.Mesh.Followers = c.Mesh.Followers, listed }
	v.Configure(swap)
	Start(v, follower)
	AwaitReady(v)
	b.Pay(n.Connect(v))

	v.Configure(swap)
	AwaitReady(follower)
	b.Pay(n.Connect(follower))
	b.CheckReceipts(follower)

	// A file that has lost its end lists no followers.
	whole := ReadFile(t, v.Home.ConfigFile())
	head, _, _ := strings.Cut(whole, "[mesh]")
	Check(t, os.WriteFile(v.Home.ConfigFile(), []byte(head), 0o600))
	Await(t, "a complaint", func() bool { return strings.Contains(ReadFile(t, v.Home.Path("node.log")), "cannot take effect") })
	b.Pay(n.Connect(follower))
	Check(t, os.WriteFile(v.Home.ConfigFile(), []byte(whole), 0o600))

	// This one drops the follower, and has a fault that only the running node can see.
	v.Configure(func(c *config.Config) {
		c.Mesh.Followers, c.API.TLSCertificate, c.API.TLSKey = nil, "api.pem", "api.key"
	})
	Await(t, "another complaint", func() bool { return strings.Contains(ReadFile(t, v.Home.Path("node.log")), "takes a restart") })
	if changes := strings.Count(ReadFile(t, v.Home.Path("node.log")), "the list of followers has changed"); changes != 1 {
		t.Errorf("after one sound change and two faulty ones, the followers have changed %d times", changes)
	}
	Check(t, os.WriteFile(v.Home.ConfigFile(), []byte(whole), 0o600))

	v.Configure(swap)
	Await(t, "the follower to be cut off", func() bool { s := follower.Status(); return s != nil && s.GetPeers() == 0 })
}

func TestMembersAndCertificatesChangeWithoutARestart(t *testing.T) {
	n := NewNetwork(t, 1)
	v, member := n.Nodes[0], config.Home(n.ClientHome())
	WriteCertificate(t, v.Home)
	WriteCertificate(t, member)
	pair := must.Get(tls.LoadX509KeyPair(member.Path("api.pem"), member.Path("api.key")))
	Check(t, os.WriteFile(member.Path("both.pem"), []byte(ReadFile(t, member.Path("api.pem"))+ReadFile(t, member.Path("api.key"))), 0o600))
	Check(t, os.WriteFile(member.Path("tokens"), []byte("https://"+v.API+" secret\n"), 0o600))
	bank, shop := "--cert="+member.Path("both.pem"), "--tokens="+member.Path("tokens")
	served := func(credential string) bool {
		_, _, err := Try(t, "block", credential, "--home", string(member), "--node", "https://"+v.API, "--ca", v.Home.Path("api.pem"), "--timeout", "2s")
		return err == nil
	}
	v.Configure(func(c *config.Config) {
		c.API.TLSCertificate, c.API.TLSKey = "api.pem", "api.key"
		c.API.Members = map[string]config.Member{"shop": {Auditor: true, Tokens: []format.Hash{sha256.Sum256([]byte("secret"))}}}
	})
	Start(v)
	Await(t, "the first member to be served", func() bool { return served(shop) })

	WriteCertificate(t, v.Home) // and clients trust only the new one
	v.Configure(func(c *config.Config) {
		c.API.Members = map[string]config.Member{"bank": {Auditor: true, Certificates: []format.Hash{sha256.Sum256(pair.Certificate[0])}}}
	})
	Await(t, "a new member to be served under the new certificate", func() bool { return served(bank) })
	refused := []string{"status", "--home", string(v.Home), "--ca", v.Home.Path("api.pem")}
	RunFailing(t, "serves only its members", append(refused, shop)...)

	v.Configure(func(c *config.Config) { c.API.Members = nil })
	Await(t, "the last member to go", func() bool { return strings.Contains(ReadFile(t, v.Home.Path("node.log")), "now lists none") })
	if served(bank) {
		t.Error("the last member cannot be revoked")
	}
	RunFailing(t, "serves only its members", refused...)
}

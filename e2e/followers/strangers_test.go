package followers

import (
	"context"
	"crypto/sha256"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/relay/pass"
)

// admit leaves a node with one member, whose token is its name.
func admit(v *Node, member string) {
	v.Configure(func(c *config.Config) {
		c.API.Members = map[string]config.Member{member: {Auditor: true, Tokens: []format.Hash{sha256.Sum256([]byte(member))}}}
	})
}

// fetchGenesis returns the status with which a node answers a token's holder, or zero if it does not.
func fetchGenesis(v *Node, token string) int {
	request, err := http.NewRequestWithContext(v.T.Context(), http.MethodGet, "http://"+v.API+"/genesis.json", nil)
	Check(v.T, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

// A node remembers the key of a follower that it has admitted, and gives links to one that has no seat.
func TestAnExpiredPassFetchesNoCertificate(t *testing.T) {
	n, validators, followers := unlisted(t, 1, 1)
	v, key := validators[0], followers[0].Key(followers[0].Home.NodeKeyFile())
	Start(v)
	AwaitReady(v)
	m, err := mesh.New(mesh.Config{Genesis: n.Genesis.Hash(), Key: key, Validators: make([]mesh.Validator, 1)})
	Check(t, err)
	fetch := func() ([]byte, error) {
		links := mesh.Topic{ID: 0x60, Class: mesh.Sync, MaxBytes: 1 << 20, Followers: true}
		return m.CallAt(Patient(t), v.Mesh, links, []byte{100, 0})
	}
	p := pass.Pass{Follower: format.AddressOf(key), Member: "bank"}
	Await(t, "a pass to fetch the newest certificate", func() bool {
		p.Expiry = time.Now().Add(3 * time.Second)
		Check(t, m.SetCredential(pass.Issue(n.Genesis.Hash(), v.Key(v.Home.NodeKeyFile()), p)))
		reply, _ := fetch()
		return len(reply) > 1
	})
	time.Sleep(time.Until(p.Expiry))
	if reply, err := fetch(); err == nil {
		t.Errorf("an expired pass has fetched %d bytes", len(reply))
	}
}

// The note of what the validators said is not with the data, so a home that is made anew around a backup lacks it.
func TestARestoredFollowerWithAPassServesNoStranger(t *testing.T) {
	n, validators, followers := unlisted(t, 1, 1)
	v, f := validators[0], followers[0]
	admit(v, "bank")
	admit(f, "bank")
	givePass(v, f, time.Now().Add(pass.Life))
	Start(n.Nodes...)
	Await(t, "the follower to have history", func() bool { return strings.Contains(f.Logs(), "the node is ready") })
	f.Process.Stop()
	v.Process.Stop()
	f.Configure(func(c *config.Config) { c.API.Members = nil })
	Check(t, os.Remove(f.Home.MembersMark()))
	Check(t, os.RemoveAll(f.Home.NetworkMark()))
	Start(f)
	status := 0
	Await(t, "the follower to answer", func() bool { status = fetchGenesis(f, ""); return status != 0 })
	if status == http.StatusOK {
		t.Error("it serves a stranger of a network that has only members")
	}
}

func TestARemovedMembersFollowerSubmitsNothing(t *testing.T) {
	n, validators, followers := unlisted(t, 1, 1)
	v, f := validators[0], followers[0]
	admit(v, "bank")
	f.Configure(func(c *config.Config) { c.API.ServeAnyone = true })
	givePass(v, f, time.Now().Add(pass.Life))
	Start(n.Nodes...)
	AwaitReady(f)
	c := n.Connect(f)
	_, err := c.Submit(Patient(t), Tip())
	Check(t, err)
	admit(v, "another")
	Await(t, "the member to be removed", func() bool { return fetchGenesis(v, "bank") == http.StatusUnauthorized })
	// A seat that is not renewed lasts 4 s, however slow the machine is.
	if unseated := func() bool { return seated(v) == 0 }; !Within(10*time.Second, unseated) && !unseated() {
		t.Fatal("its follower still has a seat 10 s later")
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if receipt, err := c.Submit(ctx, Tip()); err == nil {
		t.Errorf("its payment has settled at height %d", receipt.Height)
	}
	admit(v, "bank")
	_, err = c.Submit(Patient(t), Tip())
	Check(t, err)
}

// Only the validator that serves anyone lists the first follower.
func TestOneValidatorOpensNoFollower(t *testing.T) {
	n, validators, followers := unlisted(t, 4, 2)
	open, listed, withPass := validators[0], followers[0], followers[1]
	for _, v := range validators[1:] {
		admit(v, "bank")
	}
	open.Configure(func(c *config.Config) {
		c.Mesh.Followers = []format.Address{format.AddressOf(listed.Key(listed.Home.NodeKeyFile()))}
	})
	givePass(open, withPass, time.Now().Add(pass.Life))
	Start(n.Nodes...)
	answers := func(f *Node) (status int) {
		if status = fetchGenesis(f, ""); status == http.StatusOK {
			t.Fatalf("%s serves a stranger", f.Name)
		}
		return status
	}
	for _, f := range followers {
		Await(t, "a follower to refuse strangers", func() bool { return answers(f) == http.StatusUnauthorized })
	}

	Await(t, "the listed one to have history", func() bool { return strings.Contains(listed.Logs(), "the node is ready") })
	StopCleanly(listed, open)
	Check(t, os.Remove(listed.Home.NetworkMark()))
	Start(listed)
	Await(t, "it to answer, restored and cut off", func() bool { return answers(listed) != 0 })

	Start(open)
	validators[1].Configure(func(c *config.Config) { c.API.Members = nil })
	for _, f := range followers {
		Await(t, "half of the power to open a follower", func() bool {
			Check(t, os.RemoveAll(validators[1].Home.MembersMark()))
			return fetchGenesis(f, "") == http.StatusOK
		})
	}
}

func TestAFollowerWithAPassMayAlsoBeListed(t *testing.T) {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 0)
	v, f := n.Nodes[0], n.Nodes[1]
	givePass(v, f, time.Now().Add(pass.Life))
	Start(v, f)
	AwaitReady(f)
	(&Books{Network: n}).Pay(n.Connect(f))
}

// Otherwise a validator's connections would grow with the followers that start.
func TestAFollowerWithoutASeatKeepsNoLinkToAValidator(t *testing.T) {
	n, validators, followers := unlisted(t, 1, 3)
	v, late := validators[0], followers[2]
	for _, f := range followers {
		f.Mesh = "" // None feeds another.
		givePass(v, f, time.Now().Add(pass.Life))
	}
	Start(n.Nodes[:3]...)
	AwaitReady(n.Nodes[:3]...)
	Start(late)
	Await(t, "the last to answer", func() bool { return late.Status() != nil })
	time.Sleep(time.Second)
	// On a slow machine another may lose its seat to it.
	if links := gauge(late, "megablock_mesh_connections_total"); links > 0 && !strings.Contains(late.Logs(), "found a source") {
		t.Errorf("it has opened %d links", links)
	}
}

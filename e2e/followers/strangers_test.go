package followers

import (
	"crypto/sha256"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/relay/pass"
)

// admit leaves a node with one member, whose token is its name.
func admit(v *Node, member string) {
	v.Configure(func(c *config.Config) {
		c.API.Members = map[string]config.Member{member: {Tokens: []format.Hash{sha256.Sum256([]byte(member))}}}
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
		return m.CallAt(Patient(t), v.Mesh, links, []byte{100})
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
	bug := knownbug.Expect(t, "a pass outlasts its member")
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
	time.Sleep(time.Second) // Its seat has been renewed since.
	if receipt, err := c.Submit(Patient(t), Tip()); err == nil {
		bug.Errorf("its payment has settled at height %d", receipt.Height)
	}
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

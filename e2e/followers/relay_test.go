package followers

import (
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/relay/pass"
)

var followerCount = flag.Int("followers", 10, "how many followers feed each other")

// unlisted lays out validators that list nobody, and followers.
func unlisted(t *testing.T, validators, followers int) (n *Network, _, _ []*Node) {
	n = NewNetworkOf(t, BuiltIn("ledger", "exchange"), append(slices.Repeat([]int64{1}, validators), make([]int64, followers)...)...)
	for _, v := range n.Nodes {
		v.Configure(func(c *config.Config) { c.Mesh.Followers = nil })
	}
	return n, n.Nodes[:validators], n.Nodes[validators:]
}

func givePass(sponsor, follower *Node, expiry time.Time) {
	p := pass.Pass{Follower: format.AddressOf(follower.Key(follower.Home.NodeKeyFile())), Address: follower.Mesh, Member: "bank", Expiry: expiry}
	encoded := pass.Issue(follower.Genesis.Hash(), sponsor.Key(sponsor.Home.NodeKeyFile()), p)
	Check(follower.T, os.WriteFile(follower.Home.PassFile(), []byte(hex.EncodeToString(encoded)), 0o600))
}

func gauge(v *Node, name string) int {
	found := regexp.MustCompile(`(?m)^` + name + ` (\d+)$`).FindStringSubmatch(Body(v.T)(http.Get("http://" + v.Admin + "/metrics")))
	count, err := strconv.Atoi(found[1])
	Check(v.T, err)
	return count
}

func seated(nodes ...*Node) (seats int) {
	for _, v := range nodes {
		seats += gauge(v, "megablock_relay_seated")
	}
	return seats
}

func allAt(nodes []*Node, height format.Height) bool {
	return !slices.ContainsFunc(nodes, func(v *Node) bool {
		ready, _ := v.Readiness("")
		return !ready || format.Height(v.Status().GetHeight()) < height
	})
}

// lags returns, sorted, how many heights each follower was behind a validator that was asked just before it.
func lags(validator *Node, followers []*Node) (heights []int) {
	for range 10 {
		for _, f := range followers {
			tip := validator.Status().GetHeight()
			heights = append(heights, int(tip-min(tip, f.Status().GetHeight())))
		}
		time.Sleep(BlockInterval)
	}
	slices.Sort(heights)
	return heights
}

func TestFollowersFeedEachOtherAndMoveOn(t *testing.T) {
	n, validators, followers := unlisted(t, 4, *followerCount)
	for _, f := range followers {
		givePass(validators[1], f, time.Now().Add(pass.Life))
	}
	b := &Books{Network: n}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	stop := b.KeepPaying()
	Await(t, "followers to feed others", func() bool { return seated(followers...) >= len(followers) })
	if seats := seated(validators...); seats > 2*len(validators) {
		t.Errorf("the validators feed one member's followers in %d seats", seats)
	}
	behind := lags(validators[0], followers)
	t.Logf("%d followers are behind by %d heights at the median, and %d at the 99th percentile", len(followers), behind[len(behind)/2], behind[len(behind)*99/100])

	// The fifth that feeds the most is killed, and the next hangs.
	feeds := map[*Node]int{}
	for _, f := range followers {
		feeds[f] = seated(f)
	}
	followers = slices.SortedFunc(slices.Values(followers), func(a, b *Node) int { return feeds[b] - feeds[a] })
	fifth := len(followers) / 5
	killed, hung, rest := followers[:fifth], followers[fifth], followers[fifth+1:]
	Kill(killed...)
	Signal(syscall.SIGSTOP, hung)
	began := time.Now()
	Await(t, "the rest to reach the tip", func() bool {
		tip := format.Height(validators[0].Status().GetHeight())
		return time.Since(began) > time.Second && allAt(rest, tip-min(tip, 5))
	})
	t.Logf("the rest were within five heights after %v", time.Since(began).Round(time.Millisecond))
	target := format.Height(validators[0].Status().GetHeight()) + 30
	Await(t, "the rest to go on", func() bool { return allAt(rest, target) })

	Signal(syscall.SIGCONT, hung)
	Check(t, os.RemoveAll(killed[0].DataDir()))
	Start(killed...)
	stop()
	AwaitReady(followers...)
	b.CheckNewest(followers...) // It pays through each.
	b.CheckReceipts(rest[len(rest)-1])
}

// Its sources go on answering, so only the lack of a quorum's signatures can tell a follower that it may be stale.
func TestAFollowerIsCurrentOnlyByAQuorumsWord(t *testing.T) {
	n, validators, followers := unlisted(t, 4, 5)
	for _, f := range followers {
		givePass(validators[0], f, time.Now().Add(pass.Life))
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	height := (&Books{Network: n}).Pay(n.Client)
	Await(t, "the followers to have the payment", func() bool { return allAt(followers, height) })
	Signal(syscall.SIGSTOP, validators[2:]...)
	for _, f := range followers {
		Await(t, "a follower to refuse the newest state, and to serve a named height", func() bool {
			_, newest := f.ReadPayee("ledger", 0)
			_, named := f.ReadPayee("ledger", height)
			return newest != nil && named == nil
		})
	}
	Signal(syscall.SIGCONT, validators[2:]...)
	AwaitReady(n.Nodes...)
}

func TestAMembersCredentialAdmitsAFollower(t *testing.T) {
	const token = "the-token-of-the-bank"
	n, validators, followers := unlisted(t, 1, 2)
	v, f, stranger := validators[0], followers[0], followers[1]
	for _, node := range n.Nodes {
		node.Configure(func(c *config.Config) { c.API.ServeAnyone = true })
	}
	v.Configure(func(c *config.Config) {
		c.API.ServeAnyone, c.API.Members = false, map[string]config.Member{"bank": {Auditor: true, Tokens: []format.Hash{sha256.Sum256([]byte(token))}}}
	})
	givePass(v, f, time.Now().Add(-time.Hour))
	givePass(stranger, stranger, time.Now().Add(pass.Life))
	Start(n.Nodes...)
	Await(t, "the expired pass to be named", func() bool { return strings.Contains(f.Logs(), "renew this follower's pass") })

	tokens := f.Home.Path("tokens")
	Check(t, os.WriteFile(tokens, fmt.Appendf(nil, "%s %s\n", v.API, token), 0o600))
	command := []string{"pass", "--home", string(f.Home), "--node", v.API, "--timeout", Patience.String()}
	RunFailing(t, "only its members", command...)
	RunFailing(t, "is not HOST:PORT", append(command, "--tokens", tokens, "--mesh", "nowhere")...)
	RunFailing(t, "needs no pass", "pass", "--home", string(v.Home), "--node", v.API, "--tokens", tokens)
	if f.Status().GetHeight() != 0 {
		t.Error("an expired pass has admitted a follower")
	}
	WantText(t, Run(t, append(command, "--tokens", tokens, "--mesh", f.Mesh)...), "bank", f.Mesh)
	AwaitReady(f)
	c := n.Connect(f)
	receipt, err := c.Submit(Patient(t), Tip())
	Check(t, err)
	answers, err := c.ReadKeys(Patient(t), "ledger", [][]byte{AccountKey(Payee), AccountKey(format.Address{1})}, client.ReadOptions{Height: receipt.Height})
	Check(t, err)
	if _, eur := n.Balances(answers[0].Value); eur != 1 || answers[1].Value != nil {
		t.Errorf("after one tip the follower proves %+v", answers)
	}
	if stranger.Status().GetHeight() != 0 {
		t.Error("a pass that no validator has signed has admitted a follower")
	}

	// An editor may fold the line, and mark the file as UTF-8.
	f.Process.Stop()
	text := ReadFile(t, f.Home.PassFile())
	Check(t, os.WriteFile(f.Home.PassFile(), []byte("\ufeff"+text[:80]+"\r\n"+text[80:]), 0o600))
	Start(f)
	AwaitReady(f)
	stranger.Process.Stop()
	Check(t, os.WriteFile(stranger.Home.PassFile(), []byte(text), 0o600))
	RunFailing(t, "another follower's", "start", "--home", string(stranger.Home))
}

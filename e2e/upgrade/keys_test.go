package upgrade

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/cometbft/cometbft/privval"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

// The signers of both keys dial from the start, so the node has all that it needs throughout the notice.
func TestAValidatorWithARemoteSignerStaysWhileItsKeysChange(t *testing.T) {
	bug := knownbug.Expect(t, "a validator with a remote signer is away when its keys change")
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	n.SetBlockInterval(genesis.MinBlockInterval)               // A signer must know the final genesis.
	v, dir := n.Nodes[0], must.Get(os.MkdirTemp("", "signer")) // short enough for a socket
	t.Cleanup(func() { os.RemoveAll(dir) })
	socket := filepath.Join(dir, "socket")
	dial := func() (net.Conn, error) {
		time.Sleep(10 * time.Millisecond) // The signer whose key is refused would spin.
		return privval.DialUnixFn(socket)()
	}
	rotate := nextKeys(v)
	v.MoveKeyAway("unix://"+socket, dial)()
	Check(t, os.Rename(v.Home.Successor().ConsensusKeyFile(), v.Home.ConsensusKeyFile()))
	v.MoveKeyAway("unix://"+socket, dial)()

	c := convene(n)
	c.awaitStart(c.pass(rotate))
	c.awaitSignature(v)
	StopCleanly(v)
	if strings.Contains(v.Logs(), "opening the node again") {
		bug.Errorf("it has closed its stores and connections, and opened them again")
	}
}

// The disk is new, so only the peers know that the keys have retired.
func TestTheStatusOfAValidatorWithRetiredKeysSaysSo(t *testing.T) {
	c := convene(NewNetworkOf(t, BuiltIn("ledger"), 3, 1))
	v, backup := c.Nodes[1], map[string]string{}
	for _, file := range []string{v.Home.NodeKeyFile(), v.Home.ConsensusKeyFile()} {
		backup[file] = ReadFile(t, file)
	}
	c.awaitStart(c.pass(nextKeys(v)))

	Wipe(v)
	Check(t, errors.Join(os.RemoveAll(v.Home.Successor().NodeKeyFile()), os.RemoveAll(v.Home.Successor().ConsensusKeyFile())))
	for file, key := range backup {
		Check(t, os.WriteFile(file, []byte(key), 0o600))
	}
	log := v.Home.Path("node.log")
	before := len(ReadFile(t, log))
	Start(v)
	cause, status := regexp.MustCompile(`keys? [^.;]*(retired|replaced|refused)|(retired|replaced|refuse)[^.;]* keys?`), ""
	// Only a connection of its own tells it who refuses. One that it has accepted ends before the peer has shown a key.
	refusal := regexp.MustCompile(`cannot keep a connection.*bad certificate`)
	Await(t, "the peer to refuse the old keys", func() bool {
		refused := refusal.MatchString(ReadFile(t, log)[before:])
		status = v.Status().GetDetail()
		return cause.MatchString(status) || refused && strings.Contains(status, "cut off")
	})
	if !cause.MatchString(status) {
		t.Errorf("it says: %s", status)
	}
}

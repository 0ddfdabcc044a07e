package upgrade

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

// The link that names its keys comes well before the one that names the added validator.
func TestAValidatorWithNewKeysStartsOnAnEmptyDiskWithAnAddressForAnAddedOne(t *testing.T) {
	c := startCouncil(t, 5, 1)
	other, v := c.Nodes[0], c.Nodes[1]
	c.rotate(v)
	c.awaitStart(c.pass(power(other, 6)))
	added, add := c.recruit("added")
	c.awaitStart(c.pass(add))
	Wipe(v)
	v.Configure(func(config *config.Config) {
		config.Mesh.Dial = map[string]string{other.Name: SlowRelay(t, other.Mesh, 300*time.Millisecond), added.Name: added.Mesh}
	})
	Start(v)
	Await(t, "its start", func() bool { return v.Process.Ended() || v.Status().GetHeight() > 0 })
	if v.Process.Ended() {
		t.Error(v.Process.AwaitExit(t))
	}
}

// The second half is the handbook's way out.
func TestAChainGoesOnFromAFollowerThatStoppedBeforeAChangeOfKeys(t *testing.T) {
	bug := knownbug.Expect(t, "a node deletes its old keys although no follower has their last height")
	c := convene(NewNetworkOf(t, BuiltIn("ledger"), 1, 0))
	v, follower := c.Nodes[0], c.Nodes[1]
	backup := map[string][]byte{}
	for _, file := range []string{v.Home.NodeKeyFile(), v.Home.ConsensusKeyFile()} {
		backup[file] = must.Get(os.ReadFile(file))
	}
	held := fmt.Sprint(follower.Status().GetHeight())
	follower.Process.Stop()
	c.rotate(v)

	Wipe(v)
	Check(t, os.RemoveAll(filepath.Join(follower.DataDir(), "engine")))
	Start(follower)
	if _, stderr, err := Try(t, "recover-signer", "--home", string(v.Home), "--confirm", v.Name, "--void-above", held); err != nil {
		bug.Errorf("the recovery is refused: %s", stderr)
	} else if Start(v); Within(5*time.Second, func() bool { return v.Status().GetVoting() }) {
		return
	} else {
		bug.Errorf("the validator does not vote")
	}

	Wipe(v)
	for file, key := range backup {
		Check(t, os.WriteFile(file, key, 0o600))
	}
	Run(t, "recover-signer", "--home", string(v.Home), "--confirm", v.Name, "--void-above", held)
	Start(v)
	AwaitReady(c.Nodes...)
}

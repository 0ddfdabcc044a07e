package upgrade

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/base/must"
)

// rotate replaces a validator's keys, and waits until they are in place.
func (c *council) rotate(v *Node) {
	c.awaitStart(c.pass(nextKeys(v)))
	Await(c.T, "the keys to be put in place", func() bool {
		_, err := os.Stat(v.Home.Successor().ConsensusKeyFile())
		return err != nil
	})
}

func TestAChainGoesOnFromAFollowerAfterAChangeOfKeys(t *testing.T) {
	c := convene(NewNetworkOf(t, BuiltIn("ledger"), 1, 0))
	v, follower := c.Nodes[0], c.Nodes[1]
	c.rotate(v)
	receipt := must.Get(c.Client.Submit(Patient(t), Tip()))
	follower.AwaitHeight(receipt.Height)
	Wipe(v)

	t.Log("the follower alone proves the receipt to a client that has only the genesis")
	Await(t, "the follower to be cut off", func() bool { return !follower.Status().GetReady() })
	if _, err := c.Connect(follower).Roots(Patient(t), client.ReadOptions{Height: receipt.Height}); err != nil {
		t.Error(err)
	}

	follower.Process.Stop()
	Check(t, os.RemoveAll(filepath.Join(follower.DataDir(), "engine")))
	Run(t, "recover-signer", "--home", string(v.Home), "--confirm", v.Name, "--void-above", fmt.Sprint(receipt.Height))
	Start(c.Nodes...)
	AwaitReady(c.Nodes...)
}

func TestAValidatorWithoutDataWaitsForItsPeersAndAsksWithItsWaitingKey(t *testing.T) {
	c := convene(NewNetworkOf(t, BuiltIn("ledger"), 3, 1))
	peer, v := c.Nodes[0], c.Nodes[1]
	c.rotate(v)
	StopCleanly(v)
	c.awaitStart(c.pass(nextKeys(v)))
	StopCleanly(peer)
	Check(t, errors.Join(os.RemoveAll(v.DataDir()), os.Mkdir(v.DataDir(), 0o700)))
	Start(v)
	Await(t, "it to wait", func() bool { return strings.Contains(v.Logs(), "waits for a peer that has one") })
	if Within(12*time.Second, v.Process.Ended) {
		t.Fatal("it has taken silence for a denial")
	}
	Start(peer)
	AwaitReady(c.Nodes...)
}

func TestAFounderWithAnEmptyDiskLearnsOfTheValidatorsThatDialIt(t *testing.T) {
	c := convene(NewNetworkOf(t, BuiltIn("ledger"), 1))
	founder := c.Nodes[0]
	heir, add := c.recruit("heir")
	c.awaitStart(c.pass(add))
	Start(heir)
	AwaitReady(heir)
	c.awaitStart(c.pass(power(heir, 3)))
	for _, lost := range [][]string{{founder.DataDir()}, {founder.DataDir(), founder.SignerDir()}} {
		StopCleanly(founder)
		for _, dir := range lost {
			Check(t, os.RemoveAll(dir))
		}
		Start(founder)
		AwaitReady(founder)
	}
}

func TestAnAmendmentInVoidHeightsIsVoid(t *testing.T) {
	c := convene(NewNetworkOf(t, BuiltIn("ledger"), 1, 0))
	v, follower := c.Nodes[0], c.Nodes[1]
	follower.AwaitHeight(c.AwaitCharter(HasEveryOperator).Start)
	StopCleanly(follower)
	void := c.pass(power(v, 2))
	StopCleanly(v)
	links := func(of *Node) string { return filepath.Join(of.DataDir(), "links") }
	Check(t, errors.Join(os.RemoveAll(links(follower)), os.Rename(links(v), links(follower)))) // as if it had fetched them
	Check(t, errors.Join(os.RemoveAll(v.DataDir()), os.RemoveAll(v.SignerDir()), os.RemoveAll(filepath.Join(follower.DataDir(), "engine"))))
	Run(t, "recover-signer", "--home", string(v.Home), "--confirm", v.Name, "--void-above", "0")
	Start(c.Nodes...)
	AwaitReady(c.Nodes...)
	for _, node := range c.Nodes {
		if node.Status().GetCharterStart() == uint64(void.Start) {
			t.Errorf("%s has the void charter", node.Name)
		}
	}
}

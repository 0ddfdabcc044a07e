package disk

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"tidewater.example/megablock/apps"
	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/disktest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	"tidewater.example/megablock/internal/node/testnet"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// One bit of the last record of Pebble's MANIFEST is flipped while a validator is stopped. What that record
// is depends on when Pebble has last compacted, so the test tries after each of some restarts.
func TestAFlippedBitDoesNotMakeAValidatorSignThatAPaymentHasLapsed(t *testing.T) {
	const window = 20
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 1, 1, 1)
	n.SetWindow(window)
	n.SetBlockInterval(50 * time.Millisecond)
	for _, v := range n.Nodes {
		v.ServeCounter(Self(t))
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	v, others := n.Nodes[3], n.Connect(n.Nodes[:3]...)
	for range 6 {
		paid, err := others.Submit(Patient(t), AddSeven)
		Check(t, err)
		v.AwaitHeight(paid.Height + 1)
		v.Process.Stop()
		Start(v)
		v.AwaitHeight(n.Highest() + 4*window)
		v.Process.Stop()

		sound := filepath.Join(t.TempDir(), "data")
		Check(t, os.CopyFS(sound, os.DirFS(v.DataDir())))
		manifest := slices.Max(must.Get(filepath.Glob(filepath.Join(v.Home.Data(config.Default()).History(), "MANIFEST-*"))))
		content := []byte(ReadFile(t, manifest))
		content[len(content)-3] ^= 0x10
		Check(t, os.WriteFile(manifest, content, 0o600))

		Start(v)
		v.Process.Doomed.Store(true)
		Await(t, "a recovery or a stop", func() bool { return v.Process.Ended() || v.Status().GetReady() })
		if !v.Process.Ended() {
			// The client checks the validator's signature under a lapse.
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			fate, err := n.Connect(v).Lookup(ctx, paid.ID, client.ReadOptions{MinHeight: paid.ID.Expiry()})
			if cancel(); err == nil && fate.State == client.Unknown {
				t.Fatalf("a transaction has a receipt of height %d, and %s signs that no height up to %d has ordered it; its phase is %v",
					paid.Height, v.Name, fate.Height, v.Status().GetPhase())
			}
		}
		v.Process.Stop()
		Check(t, os.RemoveAll(v.DataDir()))
		Check(t, os.CopyFS(v.DataDir(), os.DirFS(sound)))
		Start(v)
		AwaitReady(v)
	}
}

// mountFragile mounts real ext4 at root/disk. A power loss takes what nobody has synced, and calls stop to end the disk's users.
func mountFragile(t *testing.T) (root string, losePower func(stop func())) {
	if !HoldsSlot(t) {
		TakeSlot(t)
	}
	root = t.TempDir()
	shell := func(script string) error {
		cmd := exec.Command("sh", "-ec", script)
		cmd.Dir = root
		return cmd.Run()
	}
	t.Cleanup(func() { _ = shell("umount -l disk") })
	if err := shell("mkdir disk; truncate -s 4g image; mkfs.ext4 -q image; mount -o loop image disk"); err != nil {
		t.Skipf("this machine cannot stage a power loss: %v", err)
	}
	return root, func(stop func()) {
		disk := must.Get(os.Open(filepath.Join(root, "disk")))
		const ext4Shutdown, noLogFlush = 0x8004587d, 2
		Check(t, unix.IoctlSetPointerInt(int(disk.Fd()), ext4Shutdown, noLogFlush))
		Check(t, disk.Close())
		stop()
		mountAgain(t, filepath.Join(root, "image"), disk.Name())
	}
}

// No node is started here, which would sync its home. The test needs root.
func TestWhatInitWritesSurvivesAPowerLoss(t *testing.T) {
	root, losePower := mountFragile(t)
	dir := filepath.Join(root, "disk", "new")
	Run(t, "init", "--home", filepath.Join(dir, "deep", "below", "home"))
	Run(t, "testnet", "--out", filepath.Join(dir, "network"))
	written := map[string]string{}
	for _, path := range disktest.Files(vfs.Default, dir) {
		written[path] = ReadFile(t, path)
	}
	losePower(func() {})
	for path, want := range written {
		if got, err := os.ReadFile(path); err != nil || string(got) != want {
			t.Errorf("%s has %d bytes of %d (%v)", path, len(got), len(want), err)
		}
	}
}

// A solo network is created, started and used, and loses power within the half minute for which Linux keeps
// what nobody has synced. The test needs root.
func TestAReceiptSurvivesAPowerLossSoonAfterInit(t *testing.T) {
	root, losePower := mountFragile(t)
	spec := must.Get(testnet.LocalNodes(1))[0]
	home := config.Home(filepath.Join(root, "disk", "home"))
	Run(t, "init", "--home", string(home), "--mesh", spec.Mesh, "--api", spec.API, "--admin", spec.Admin)
	n := &Network{T: t, Genesis: must.Get(genesis.Load(home.GenesisFile()))}
	v := &Node{Network: n, NodeSpec: spec, Name: "the validator", Home: home, Raw: RawClient(spec.API)}
	launch := func() {
		v.Process = Spawn(t, filepath.Join(root, "node.log"), nil, "start", "--home", string(home))
		v.Process.Doomed.Store(true)
	}
	launch()
	AwaitReady(v)
	Run(t, "keys", "new", "bob", "--home", string(home))
	Run(t, "tx", "--home", string(home), "--from", "operator", "ledger", "transfer", "@bob", "USD", "1")
	paid := v.Status().GetHeight()

	losePower(v.Process.Stop)

	launch()
	Await(t, "a recovery or a stop", func() bool { return v.Process.Ended() || v.Status().GetHeight() >= paid })
	if v.Process.Ended() {
		var empty []string
		for _, name := range []string{"genesis.json", "accounts.bin", "config.toml", "validator.json"} {
			if content, _ := os.ReadFile(home.Path(name)); len(content) == 0 {
				empty = append(empty, name)
			}
		}
		log := ReadFile(t, filepath.Join(root, "node.log"))
		t.Errorf("after a receipt and a power loss, %v are empty, and the node says: %s", empty, log[strings.LastIndex(log, "megablock: "):])
	}
	v.Process.Stop()
}

// The operator moves a stopped node's data and keys to another disk, which loses power soon after the start.
// Whatever the node and its applications have not replaced by then must be as it was. The test needs root.
func TestFilesThatWereMovedSurviveAPowerLossSoonAfterTheStart(t *testing.T) {
	kv := genesis.Application{Name: "kv", SinglesOnly: true}
	v := NewNetworkOf(t, append(apps.Genesis(1), kv), 1).Nodes[0]
	root, losePower := mountFragile(t)
	v.Configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"kv": {Command: KVStore(t, "socket")}}
	})
	Start(v)
	AwaitReady(v)
	receipt, err := v.Client.Submit(Patient(t), SignedBy(Alice, format.Leg{App: "kv", Call: []byte("name=satoshi")}))
	Check(t, err)
	v.Process.Stop()

	disk := filepath.Join(root, "disk")
	Check(t, exec.Command("mv", v.Home.Path("data"), v.Home.Path("keys"), disk).Run())
	Check(t, os.Symlink(filepath.Join(disk, "keys"), v.Home.Path("keys")))
	v.Configure(func(c *config.Config) { c.Data = filepath.Join(disk, "data") })
	var moved []string
	for _, path := range disktest.Files(vfs.Default, disk) {
		if ReadFile(t, path) != "" && !strings.HasPrefix(filepath.Base(path), "abci.") { // its log and its pid
			moved = append(moved, path)
		}
	}
	Start(v)
	AwaitReady(v)
	v.Process.Doomed.Store(true)
	moved = slices.DeleteFunc(moved, func(path string) bool {
		content, _ := os.ReadFile(path)
		return len(content) == 0
	})
	losePower(v.Process.Stop)

	for _, path := range moved {
		if content, err := os.ReadFile(path); err == nil && len(content) == 0 {
			t.Errorf("%s is empty", path)
		}
	}
	if t.Failed() {
		return
	}
	Start(v)
	AwaitReady(v)
	if fate, err := v.Client.Lookup(Patient(t), receipt.ID, client.ReadOptions{}); err != nil || fate.State != client.Final {
		t.Errorf("the receipt is %+v: %v", fate, err)
	}
	v.Process.Stop()
}

// The directory of the note cannot be written for a moment, as when the disk is full.
func TestADissentThatCouldNotBeSavedAtOnceOutlivesARestart(t *testing.T) { restartADissenter(t, true) }

func TestADissentOutlivesARestartWhileNoEvidenceCanBeWritten(t *testing.T) {
	restartADissenter(t, false)
}

func restartADissenter(t *testing.T, mendedInTime bool) {
	n := StartCounters(t, 1)
	dissenter := n.Nodes[3]
	obstacle := filepath.Join(dissenter.Home.Data(config.Default()).Evidence(), "counter")
	Check(t, os.WriteFile(obstacle, nil, 0o600))
	dissenter.Process.Doomed.Store(true) // to stop, and to say why, would be sound
	_, err := n.Client.Submit(Patient(t), AddSeven)
	Check(t, err)
	Await(t, "the dissent", func() bool { return dissenter.Process.Ended() || dissenter.Shows(apiv1.Disagreement_KIND_DISSENT) })
	n.Nodes[0].AwaitHeight(n.Highest() + 5)
	if mendedInTime {
		Check(t, os.Remove(obstacle))
		n.Nodes[0].AwaitHeight(n.Highest() + 25)
	}
	if dissenter.Process.Ended() {
		return
	}

	dissenter.Process.Stop()
	if !mendedInTime {
		Check(t, os.Remove(obstacle))
	}
	dissenter.ServeCounter("sleep", "3600")
	Start(dissenter)
	dissenter.AwaitHeight(n.Highest() + 5)
	for range 10 {
		receipt, err := n.Client.Submit(Patient(t), AddSeven)
		Check(t, err)
		if slices.Contains(receipt.Certificate.Signers, 3) || dissenter.Status().GetVoting() {
			t.Fatalf("the dissenter votes at height %d, and shows the alarm: %t", receipt.Height, dissenter.Shows(apiv1.Disagreement_KIND_DISSENT))
		}
	}
}

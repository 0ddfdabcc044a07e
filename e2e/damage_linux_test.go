package e2e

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
	n := newNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 1, 1, 1)
	n.setWindow(window)
	n.setBlockInterval(50 * time.Millisecond)
	for _, v := range n.nodes {
		v.serveCounter(self(t))
	}
	start(n.nodes...)
	awaitReady(n.nodes...)
	v, others := n.nodes[3], n.connect(n.nodes[:3]...)
	for range 6 {
		paid, err := others.Submit(patient(t), addSeven)
		check(t, err)
		v.awaitHeight(paid.Height + 1)
		v.process.stop()
		start(v)
		v.awaitHeight(n.highest() + 4*window)
		v.process.stop()

		sound := filepath.Join(t.TempDir(), "data")
		check(t, os.CopyFS(sound, os.DirFS(v.dataDir())))
		manifest := slices.Max(must.Get(filepath.Glob(filepath.Join(v.home.Data(config.Default()).History(), "MANIFEST-*"))))
		content := []byte(readFile(t, manifest))
		content[len(content)-3] ^= 0x10
		check(t, os.WriteFile(manifest, content, 0o600))

		start(v)
		v.process.doomed.Store(true)
		await(t, "a recovery or a stop", func() bool { return v.process.ended() || v.status().GetReady() })
		if !v.process.ended() {
			// The client checks the validator's signature under a lapse.
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			fate, err := n.connect(v).Lookup(ctx, paid.ID, client.ReadOptions{MinHeight: paid.ID.Expiry()})
			if cancel(); err == nil && fate.State == client.Unknown {
				t.Fatalf("a transaction has a receipt of height %d, and %s signs that no height up to %d has ordered it; its phase is %v",
					paid.Height, v.name, fate.Height, v.status().GetPhase())
			}
		}
		v.process.stop()
		check(t, os.RemoveAll(v.dataDir()))
		check(t, os.CopyFS(v.dataDir(), os.DirFS(sound)))
		start(v)
		awaitReady(v)
	}
}

// mountFragile mounts real ext4 at root/disk. A power loss takes what nobody has synced, and calls stop to end the disk's users.
func mountFragile(t *testing.T) (root string, losePower func(stop func())) {
	if _, held := slotHolders.Load(t); !held {
		takeSlot(t)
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
		check(t, unix.IoctlSetPointerInt(int(disk.Fd()), ext4Shutdown, noLogFlush))
		check(t, disk.Close())
		stop()
		await(t, "the disk to be free", func() bool { return shell("umount disk") == nil })
		check(t, shell("mount -o loop image disk"))
	}
}

// No node is started here, which would sync its home. The test needs root.
func TestWhatInitWritesSurvivesAPowerLoss(t *testing.T) {
	root, losePower := mountFragile(t)
	dir := filepath.Join(root, "disk", "new")
	run(t, "init", "--home", filepath.Join(dir, "deep", "below", "home"))
	run(t, "testnet", "--out", filepath.Join(dir, "network"))
	written := map[string]string{}
	for _, path := range disktest.Files(vfs.Default, dir) {
		written[path] = readFile(t, path)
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
	run(t, "init", "--home", string(home), "--mesh", spec.Mesh, "--api", spec.API, "--admin", spec.Admin)
	n := &network{t: t, genesis: must.Get(genesis.Load(home.GenesisFile()))}
	v := &node{network: n, NodeSpec: spec, name: "the validator", home: home, raw: rawClient(spec.API)}
	launch := func() {
		v.process = spawn(t, filepath.Join(root, "node.log"), nil, "start", "--home", string(home))
		v.process.doomed.Store(true)
	}
	launch()
	awaitReady(v)
	run(t, "keys", "new", "bob", "--home", string(home))
	run(t, "tx", "--home", string(home), "--from", "operator", "ledger", "transfer", "@bob", "USD", "1")
	paid := v.status().GetHeight()

	losePower(v.process.stop)

	launch()
	await(t, "a recovery or a stop", func() bool { return v.process.ended() || v.status().GetHeight() >= paid })
	if v.process.ended() {
		var empty []string
		for _, name := range []string{"genesis.json", "accounts.bin", "config.toml", "validator.json"} {
			if content, _ := os.ReadFile(home.Path(name)); len(content) == 0 {
				empty = append(empty, name)
			}
		}
		log := readFile(t, filepath.Join(root, "node.log"))
		t.Errorf("after a receipt and a power loss, %v are empty, and the node says: %s", empty, log[strings.LastIndex(log, "megablock: "):])
	}
	v.process.stop()
}

// The operator moves a stopped node's data and keys to another disk, which loses power soon after the start.
// Whatever the node and its applications have not replaced by then must be as it was. The test needs root.
func TestFilesThatWereMovedSurviveAPowerLossSoonAfterTheStart(t *testing.T) {
	kv := genesis.Application{Name: "kv", SinglesOnly: true}
	v := newNetworkOf(t, append(apps.Genesis(1), kv), 1).nodes[0]
	root, losePower := mountFragile(t)
	v.configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"kv": {Command: kvstore(t, "socket")}}
	})
	start(v)
	awaitReady(v)
	receipt, err := v.client.Submit(patient(t), signedBy(alice, format.Leg{App: "kv", Call: []byte("name=satoshi")}))
	check(t, err)
	v.process.stop()

	disk := filepath.Join(root, "disk")
	check(t, exec.Command("mv", v.home.Path("data"), v.home.Path("keys"), disk).Run())
	check(t, os.Symlink(filepath.Join(disk, "keys"), v.home.Path("keys")))
	v.configure(func(c *config.Config) { c.Data = filepath.Join(disk, "data") })
	var moved []string
	for _, path := range disktest.Files(vfs.Default, disk) {
		if readFile(t, path) != "" && !strings.HasPrefix(filepath.Base(path), "abci.") { // its log and its pid
			moved = append(moved, path)
		}
	}
	start(v)
	awaitReady(v)
	v.process.doomed.Store(true)
	moved = slices.DeleteFunc(moved, func(path string) bool {
		content, _ := os.ReadFile(path)
		return len(content) == 0
	})
	losePower(v.process.stop)

	for _, path := range moved {
		if content, err := os.ReadFile(path); err == nil && len(content) == 0 {
			t.Errorf("%s is empty", path)
		}
	}
	if t.Failed() {
		return
	}
	start(v)
	awaitReady(v)
	if fate, err := v.client.Lookup(patient(t), receipt.ID, client.ReadOptions{}); err != nil || fate.State != client.Final {
		t.Errorf("the receipt is %+v: %v", fate, err)
	}
	v.process.stop()
}

// The directory of the note cannot be written for a moment, as when the disk is full.
func TestADissentThatCouldNotBeSavedAtOnceOutlivesARestart(t *testing.T) { restartADissenter(t, true) }

func TestADissentOutlivesARestartWhileNoEvidenceCanBeWritten(t *testing.T) {
	restartADissenter(t, false)
}

func restartADissenter(t *testing.T, mendedInTime bool) {
	n := startCounters(t, 1)
	dissenter := n.nodes[3]
	obstacle := filepath.Join(dissenter.home.Data(config.Default()).Evidence(), "counter")
	check(t, os.WriteFile(obstacle, nil, 0o600))
	dissenter.process.doomed.Store(true) // to stop, and to say why, would be sound
	_, err := n.client.Submit(patient(t), addSeven)
	check(t, err)
	await(t, "the dissent", func() bool { return dissenter.process.ended() || dissenter.shows(apiv1.Disagreement_KIND_DISSENT) })
	n.nodes[0].awaitHeight(n.highest() + 5)
	if mendedInTime {
		check(t, os.Remove(obstacle))
		n.nodes[0].awaitHeight(n.highest() + 25)
	}
	if dissenter.process.ended() {
		return
	}

	dissenter.process.stop()
	if !mendedInTime {
		check(t, os.Remove(obstacle))
	}
	dissenter.serveCounter("sleep", "3600")
	start(dissenter)
	dissenter.awaitHeight(n.highest() + 5)
	for range 10 {
		receipt, err := n.client.Submit(patient(t), addSeven)
		check(t, err)
		if slices.Contains(receipt.Certificate.Signers, 3) || dissenter.status().GetVoting() {
			t.Fatalf("the dissenter votes at height %d, and shows the alarm: %t", receipt.Height, dissenter.shows(apiv1.Disagreement_KIND_DISSENT))
		}
	}
}

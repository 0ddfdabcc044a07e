package e2e

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// onDisk runs a script that knows the node's home as $1, and a directory beside it as $2.
func (v *node) onDisk(script string) error {
	return exec.Command("sh", "-ec", script, "sh", string(v.home), string(v.home)+"-outside").Run()
}

const mountHome = `mount -o loop "$2/image" "$1"`

// newNetworkOnDisks gives each home an ext4 file system of its own. Only the logs stay outside.
func newNetworkOnDisks(t *testing.T, prepare func(*network)) *network {
	n := newNetworkOf(t, builtIn("ledger", "exchange"), 1, 1, 1, 1)
	prepare(n)
	for _, v := range n.nodes {
		t.Cleanup(func() { _ = v.onDisk(`umount -l "$1"`) })
		if err := v.onDisk(`mkdir -p "$2/logs"; cp -a "$1" "$2/home"; truncate -s 1g "$2/image"; mkfs.ext4 -q "$2/image"; ` + mountHome); err != nil {
			t.Skipf("this machine cannot mount a disk: %v", err)
		}
		check(t, v.onDisk(`cp -a "$2/home/." "$1"; rm -rf "$1/logs"; ln -s "$2/logs" "$2/node.log" "$1"; sync -f "$1"`))
	}
	return n
}

// powerSwitch returns a function that stops all the nodes' disks at once, without a flush, and then kills the nodes.
func powerSwitch(nodes ...*node) (cut func()) {
	kill := strike(nodes...)
	var disks []*os.File
	for _, v := range nodes {
		disks = append(disks, must.Get(os.Open(string(v.home))))
	}
	return func() {
		var cutting sync.WaitGroup
		for _, disk := range disks {
			cutting.Go(func() {
				const ext4Shutdown, noLogFlush = 0x8004587d, 2
				if err := unix.IoctlSetPointerInt(int(disk.Fd()), ext4Shutdown, noLogFlush); err != nil {
					nodes[0].t.Error(err)
				}
				disk.Close()
			})
		}
		cutting.Wait()
		kill()
	}
}

// remount leaves the nodes' disks with what they had synced.
func remount(nodes ...*node) {
	awaitExits(nodes...)
	for _, v := range nodes {
		await(v.t, "the disk to be free", func() bool { return v.onDisk(`umount "$1"`) == nil })
		check(v.t, v.onDisk(mountHome))
	}
}

// The power fails as a client gets a receipt, or as a signer is asked for a vote. In the last two faults the fourth
// validator is no help, so the three must go on from what they have synced themselves.
func TestReceiptsSurviveAPowerLossAtTheMomentThatTheyAreGiven(t *testing.T) {
	var remote *carelessSigner
	n := newNetworkOnDisks(t, func(n *network) { remote = n.nodes[0].useCarelessSigner(false) })
	d := startDiary(n)
	cutAt := func(moment *trap, nodes []*node) {
		time.Sleep(rand.N(blockInterval))
		moment.await(n, func() {}, powerSwitch(nodes...))
		remount(nodes...)
	}
	for range *faultRounds {
		for _, moment := range []*trap{&d.onReceipt, &remote.onVote, &d.onReceipt} {
			cutAt(moment, n.nodes)
			start(n.nodes...)
			d.goOn()
		}
		awaitReady(n.nodes...)

		nodes := n.shuffled()
		cutAt(&d.onReceipt, nodes)
		check(t, os.RemoveAll(nodes[0].dataDir()))
		check(t, os.RemoveAll(nodes[0].signerDir()))
		start(nodes...)
		d.goOn()
		awaitReady(nodes...)

		nodes = n.shuffled()
		cutAt(&d.onReceipt, nodes)
		start(nodes[1:]...)
		d.goOn()
		start(nodes[0])
		awaitReady(nodes...)
	}
	d.close(n.nodes...)
}

// A validator returns, and loses power as it asks for its first vote. It is then started with nobody to ask.
func TestAValidatorThatReturnsHasWhatItMissedOnItsDiskBeforeItVotes(t *testing.T) {
	var remote *carelessSigner
	n := newNetworkOnDisks(t, func(n *network) {
		n.setBlockInterval(50 * time.Millisecond)
		remote = n.nodes[0].useCarelessSigner(false)
	})
	d := startDiary(n)
	v, others := n.nodes[0], n.nodes[1:]
	for round := range 2 * *faultRounds {
		kill(v)
		if round%2 == 1 {
			check(t, os.RemoveAll(v.dataDir()))
		}
		left := n.highest()
		others[0].awaitHeight(left + 10 + rand.N[format.Height](40))
		missed := n.highest()

		// The signer holds each request until the switch is ready. The node may first ask again for what it has asked before.
		cut := make(chan func(), 1)
		var voted format.Height
		var atNewVote func()
		atNewVote = func() {
			if height := format.Height(remote.last.height); height <= left+2 {
				remote.onRequest.armed.Store(&atNewVote)
			} else {
				(<-cut)()
				remote.mu.Lock()
				defer remote.mu.Unlock()
				voted = height
			}
		}
		remote.onRequest.armed.Store(&atNewVote)
		start(v)
		cut <- powerSwitch(v)
		await(t, "a vote", func() bool { remote.mu.Lock(); defer remote.mu.Unlock(); return voted > 0 })
		remount(v)

		signal(syscall.SIGSTOP, others...)
		start(v)
		alone := within(patience, func() bool { return v.status().GetHeight() >= uint64(missed)-1 })
		has := v.status().GetHeight()
		signal(syscall.SIGCONT, others...)
		if !alone {
			t.Fatalf("the validator missed the heights from %d to %d and voted at %d, and its disk has only %d", left, missed, voted, has)
		}
		awaitReady(n.nodes...)
		d.goOn()
	}
	d.close(n.nodes...)
}

// fillDisk takes all the room on a node's disk but for so many bytes.
func (v *node) fillDisk(spare int64) {
	ballast := must.Get(os.OpenFile(v.home.Path("ballast"), os.O_WRONLY|os.O_CREATE, 0o600))
	defer ballast.Close()
	size := must.Get(ballast.Stat()).Size()
	for step := int64(1 << 30); step >= 4096; {
		if unix.Fallocate(int(ballast.Fd()), 0, size, step) == nil {
			size += step
		} else {
			step /= 2
		}
	}
	check(v.t, ballast.Truncate(max(size-spare, 0)))
}

// awaitFullStop keeps the nodes' disks full until one has stopped. Each that stops must say why.
func awaitFullStop(t *testing.T, nodes []*node) (stopped []*node) {
	t.Helper()
	for _, v := range nodes {
		v.process.doomed.Store(true)
		v.fillDisk(rand.N[int64](256 << 10))
	}
	polls := 0
	await(t, "a stop", func() bool {
		for _, v := range nodes {
			if v.process.ended() {
				stopped = append(stopped, v)
			} else if polls++; polls > 20*len(nodes) {
				v.fillDisk(0)
			}
		}
		return len(stopped) > 0
	})
	for _, v := range stopped {
		wantText(t, v.process.awaitExit(t), "exit status 1")
		log := readFile(t, v.home.Path("node.log"))
		wantText(t, log[max(strings.LastIndex(log, "megablock: "), 0):], "no space left on device")
	}
	return stopped
}

// The whole home is on the disk, with the signer's record.
func TestDisksThatFillAtRandomMomentsLoseNothing(t *testing.T) {
	n := newNetworkOnDisks(t, func(*network) {})
	d := startDiary(n)
	mend := func(nodes []*node) {
		for _, v := range nodes {
			check(t, os.Remove(v.home.Path("ballast")))
		}
		for _, v := range nodes {
			v.process.stop()
		}
		start(nodes...)
		d.goOn()
		awaitReady(n.nodes...)
	}
	for range *faultRounds {
		// A service manager starts it again while the disk is still full.
		one := n.shuffled()[:1]
		awaitFullStop(t, one)
		start(one...)
		awaitFullStop(t, one)
		mend(one)

		awaitFullStop(t, n.nodes)
		mend(n.nodes)

		// It fills while the node fetches what it has lost.
		one = n.shuffled()[:1]
		wipe(one...)
		start(one...)
		time.Sleep(rand.N(time.Second))
		awaitFullStop(t, one)
		mend(one)
	}
	d.close(n.nodes...)
}

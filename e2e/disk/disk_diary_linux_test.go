package disk

import (
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// newNetworkOnDisks gives each home an ext4 file system of its own. Only the logs stay outside.
func newNetworkOnDisks(t *testing.T, prepare func(*Network)) *Network {
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
	prepare(n)
	for _, v := range n.Nodes {
		t.Cleanup(func() { _ = v.OnDisk(`umount -l "$1"`) })
		if err := v.OnDisk(`mkdir -p "$2/logs"; cp -a "$1" "$2/home"; truncate -s 1g "$2/image"; mkfs.ext4 -q "$2/image"; mount -o loop "$2/image" "$1"`); err != nil {
			t.Skipf("this machine cannot mount a disk: %v", err)
		}
		Check(t, v.OnDisk(`cp -a "$2/home/." "$1"; rm -rf "$1/logs"; ln -s "$2/logs" "$2/node.log" "$1"; sync -f "$1"`))
	}
	return n
}

// powerSwitch returns a function that stops all the nodes' disks at once, without a flush, and then kills the nodes.
func powerSwitch(nodes ...*Node) (cut func()) {
	kill := Strike(nodes...)
	var disks []*os.File
	for _, v := range nodes {
		disks = append(disks, must.Get(os.Open(string(v.Home))))
	}
	return func() {
		var cutting sync.WaitGroup
		for _, disk := range disks {
			cutting.Go(func() {
				const ext4Shutdown, noLogFlush = 0x8004587d, 2
				if err := unix.IoctlSetPointerInt(int(disk.Fd()), ext4Shutdown, noLogFlush); err != nil {
					nodes[0].T.Error(err)
				}
				disk.Close()
			})
		}
		cutting.Wait()
		kill()
	}
}

// remount leaves the nodes' disks with what they had synced.
func remount(nodes ...*Node) {
	AwaitExits(nodes...)
	for _, v := range nodes {
		mountAgain(v.T, v.Outside()+"/image", string(v.Home))
	}
}

// The power fails as a client gets a receipt, or as a signer is asked for a vote. In the last two faults the fourth
// validator is no help, so the three must go on from what they have synced themselves.
func TestReceiptsSurviveAPowerLossAtTheMomentThatTheyAreGiven(t *testing.T) {
	var remote *CarelessSigner
	n := newNetworkOnDisks(t, func(n *Network) { remote = n.Nodes[0].UseCarelessSigner(false) })
	d := StartDiary(n)
	cutAt := func(moment *Trap, nodes []*Node) {
		time.Sleep(rand.N(BlockInterval))
		moment.Await(n, func() {}, powerSwitch(nodes...))
		remount(nodes...)
	}
	for range *FaultRounds {
		for _, moment := range []*Trap{&d.OnReceipt, &remote.OnVote, &d.OnReceipt} {
			cutAt(moment, n.Nodes)
			Start(n.Nodes...)
			d.GoOn()
		}
		AwaitReady(n.Nodes...)

		nodes := n.Shuffled()
		cutAt(&d.OnReceipt, nodes)
		Check(t, os.RemoveAll(nodes[0].DataDir()))
		Check(t, os.RemoveAll(nodes[0].SignerDir()))
		Start(nodes...)
		d.GoOn()
		AwaitReady(nodes...)

		nodes = n.Shuffled()
		cutAt(&d.OnReceipt, nodes)
		Start(nodes[1:]...)
		d.GoOn()
		Start(nodes[0])
		AwaitReady(nodes...)
	}
	d.Close(n.Nodes...)
}

// A validator returns, and loses power as it asks for its first vote. It is then started with nobody to ask.
func TestAValidatorThatReturnsHasWhatItMissedOnItsDiskBeforeItVotes(t *testing.T) {
	var remote *CarelessSigner
	n := newNetworkOnDisks(t, func(n *Network) {
		n.SetBlockInterval(50 * time.Millisecond)
		remote = n.Nodes[0].UseCarelessSigner(false)
	})
	d := StartDiary(n)
	v, others := n.Nodes[0], n.Nodes[1:]
	for round := range 2 * *FaultRounds {
		Kill(v)
		if round%2 == 1 {
			Check(t, os.RemoveAll(v.DataDir()))
		}
		left := n.Highest()
		others[0].AwaitHeight(left + 10 + rand.N[format.Height](40))
		missed := n.Highest()

		// The signer holds each request until the switch is ready. The node may first ask again for what it has asked before.
		cut := make(chan func(), 1)
		var voted format.Height
		var atNewVote func()
		atNewVote = func() {
			if height := format.Height(remote.Last.Height); height <= left+2 {
				remote.OnRequest.Armed.Store(&atNewVote)
			} else {
				(<-cut)()
				remote.Mu.Lock()
				defer remote.Mu.Unlock()
				voted = height
			}
		}
		remote.OnRequest.Armed.Store(&atNewVote)
		Start(v)
		cut <- powerSwitch(v)
		Await(t, "a vote", func() bool { remote.Mu.Lock(); defer remote.Mu.Unlock(); return voted > 0 })
		remount(v)

		Signal(syscall.SIGSTOP, others...)
		Start(v)
		alone := Within(Patience, func() bool { return v.Status().GetHeight() >= uint64(missed)-1 })
		has := v.Status().GetHeight()
		Signal(syscall.SIGCONT, others...)
		if !alone {
			t.Fatalf("the validator missed the heights from %d to %d and voted at %d, and its disk has only %d", left, missed, voted, has)
		}
		AwaitReady(n.Nodes...)
		d.GoOn()
	}
	d.Close(n.Nodes...)
}

// awaitFullStop keeps the nodes' disks full until one has stopped. Each that stops must say why.
func awaitFullStop(t *testing.T, nodes []*Node) (stopped []*Node) {
	t.Helper()
	for _, v := range nodes {
		v.Process.Doomed.Store(true)
		v.FillDisk(rand.N[int64](256 << 10))
	}
	polls := 0
	Await(t, "a stop", func() bool {
		for _, v := range nodes {
			if v.Process.Ended() {
				stopped = append(stopped, v)
			} else if polls++; polls > 20*len(nodes) {
				v.FillDisk(0)
			}
		}
		return len(stopped) > 0
	})
	for _, v := range stopped {
		WantText(t, v.Process.AwaitExit(t), "exit status 1")
		log := ReadFile(t, v.Home.Path("node.log"))
		WantText(t, log[max(strings.LastIndex(log, "megablock: "), 0):], "no space left on device")
	}
	return stopped
}

// The whole home is on the disk, with the signer's record.
func TestDisksThatFillAtRandomMomentsLoseNothing(t *testing.T) {
	n := newNetworkOnDisks(t, func(*Network) {})
	d := StartDiary(n)
	mend := func(nodes []*Node) {
		for _, v := range nodes {
			Check(t, os.Remove(v.Home.Path("ballast")))
		}
		for _, v := range nodes {
			v.Process.Stop()
		}
		Start(nodes...)
		d.GoOn()
		AwaitReady(n.Nodes...)
	}
	for range *FaultRounds {
		// A service manager starts it again while the disk is still full.
		one := n.Shuffled()[:1]
		awaitFullStop(t, one)
		Start(one...)
		awaitFullStop(t, one)
		mend(one)

		awaitFullStop(t, n.Nodes)
		mend(n.Nodes)

		// It fills while the node fetches what it has lost.
		one = n.Shuffled()[:1]
		Wipe(one...)
		Start(one...)
		time.Sleep(rand.N(time.Second))
		awaitFullStop(t, one)
		mend(one)
	}
	d.Close(n.Nodes...)
}

package disk

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func TestAFullDiskStopsANodeClearlyAndLosesNothing(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	fill, free := map[*Node]func(){}, map[*Node]func(){}
	for _, v := range n.Nodes {
		fill[v], free[v] = v.SmallDisk()
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	b := &Books{Network: n}
	stop := b.KeepPaying()
	// The others go on without the first, and wait for the second.
	for _, v := range n.Nodes[:2] {
		b.AwaitMore(20)
		v.Process.Doomed.Store(true)
		Await(t, v.Name+" to stop", func() bool { fill[v](); return v.Process.Ended() })
		WantText(t, v.Process.AwaitExit(t), "exit status 1")
		WantText(t, v.Logs(), "no space left on device", "has room, and start again")
	}
	for _, v := range n.Nodes[:2] {
		free[v]()
		Start(v)
	}
	b.AwaitMore(20)
	stop()
	AwaitReady(n.Nodes...)
	b.CheckReceipts(n.Nodes...)
	b.CheckNewest(n.Nodes...)
}

// Validators with equal disks fill together, and then none can be emptied.
func TestADiskThatHistoryHasFilledIsMendedByALowerRetention(t *testing.T) {
	const room, retention = 300 << 20, 32 << 20
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1)
	n.SetPace(40)
	v := n.Nodes[0]
	v.Configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"counter": {Command: []string{Self(t)}}}
	})
	v.SmallDisk()
	// The load is paced by the clock, so a busy disk under the signer must not slow the heights.
	v.SmallDiskAt(v.SignerDir())
	// History first outgrows the later retention. On a slow machine, most of the room would go to what Pebble only reserves.
	Start(v)
	large := SignedBy(Alice, client.Leg("counter", "nothing", format.Bytes(make([]byte, LargeBytes))))
	var payers errgroup.Group
	payers.SetLimit(RoundTxs)
	for range 2 * retention / LargeBytes {
		payers.Go(func() error {
			_, err := n.Client.Submit(Patient(t), large)
			return err
		})
	}
	Check(t, payers.Wait())
	StopCleanly(v)
	ballast, rest := filepath.Join(v.DataDir(), "ballast"), filepath.Join(v.DataDir(), "rest")
	leaveFree(t, v.DataDir(), room)
	Check(t, os.Rename(rest, ballast))
	Start(v)
	AwaitReady(v)
	v.Process.Doomed.Store(true)
	ends := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var senders sync.WaitGroup
		for range RoundTxs {
			senders.Go(func() { _, _ = n.Client.Submit(ctx, large) })
		}
		senders.Wait()
		return v.Process.Ended()
	}
	Await(t, "a disk that is nearly full", func() bool { return ends() || strings.Contains(v.Status().GetDetail(), "nearly full") })
	if ends() {
		t.Fatal("it went on admitting until it had to stop")
	}
	// Empty heights would take hours to use up the rest.
	leaveFree(t, v.DataDir(), room/2-8<<20)
	Await(t, "a full disk", ends)
	WantText(t, v.Logs(), "no space left on device", "lower history.retention")
	// A node that stops gives back what Pebble had reserved. If that lifts the disk above the reserve, the next start rightly goes on.
	leaveFree(t, v.DataDir(), room/2-8<<20)

	// A service manager starts it again and again before the operator comes.
	full := v.DataMiB()
	for range 3 {
		Start(v)
		v.Process.Doomed.Store(true)
		Await(t, "another stop", ends)
	}
	if used := v.DataMiB() - full; used > room/8>>20 {
		t.Fatalf("starts that changed nothing have used %d MiB of the room for the one that will", used)
	}
	v.Configure(func(c *config.Config) { c.History.Retention = config.Retention{Bytes: retention} })
	Start(v)
	AwaitReady(v)
	most := retention*5/4 + must.Get(os.Stat(ballast)).Size() + must.Get(os.Stat(rest)).Size()
	Await(t, "pruning", func() bool { return v.DataMiB() < min(full, most>>20) })
}

// leaveFree takes the rest of a directory's disk with a file named "rest".
func leaveFree(t *testing.T, dir string, bytes uint64) {
	rest := filepath.Join(dir, "rest")
	Check(t, os.RemoveAll(rest))
	Check(t, os.WriteFile(rest, make([]byte, must.Get(vfs.Default.GetDiskUsage(dir)).AvailBytes-bytes), 0o600))
}

// Every height needs both validators' votes.
func TestNearAFullDiskBelowItsDataAValidatorVotesAndServesButAdmitsNothing(t *testing.T) {
	n := NewNetwork(t, 1, 1)
	v, other, b := n.Nodes[0], n.Nodes[1], &Books{Network: n}
	dir := v.Home.Data(config.Default()).History()
	v.SmallDiskAt(dir)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	b.Pay(n.Connect(v))

	leaveFree(t, dir, 700<<20) // It leaves half of what it found, and is low at three quarters.
	Await(t, "it to stop admitting", func() bool { return !v.Status().GetAdmitting() })
	WantText(t, Run(t, "status", "--home", string(v.Home)), "disk is nearly full")
	height := b.Pay(n.Connect(other))
	tx, err := format.Draft{Genesis: n.Genesis.Hash(), Expiry: height + n.Genesis.Window/2, Legs: Payment().Legs}.Sign(Alice)
	Check(t, err)
	if _, err := Ask(v.Raw.Submit, &apiv1.SubmitRequest{Transaction: tx.Bytes}); ErrorCode(err) != apiv1.ErrorCode_ERROR_CODE_OVERLOADED {
		t.Errorf("a submission is answered with %v", err)
	}
	b.CheckReceipts(v)
	b.CheckState(n.Connect(v), height)

	Check(t, os.Remove(filepath.Join(dir, "rest")))
	Await(t, "it to admit again", func() bool { return v.Status().GetAdmitting() })
	b.Pay(n.Connect(v))

	v.Process.Doomed.Store(true)
	leaveFree(t, dir, 400<<20)
	WantText(t, v.Process.AwaitExit(t), "exit status 1")
	WantText(t, v.Logs(), dir+": no space left on device but for")
}

func TestADamagedBatchIsFetchedAgainForAReplay(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	v, b := n.Nodes[3], &Books{Network: n}
	paid := b.Pay(n.Client)
	// Only the replay is to need this, and not the node's own state.
	v.AwaitHeight(paid + 2)
	v.Process.Stop()

	v.DamageBatches()
	Check(t, os.RemoveAll(v.Home.Data(config.Default()).Application("ledger")))
	Start(v)
	AwaitReady(v)
	b.CheckNewest(v)
	WantText(t, v.Logs(), "the disk has lost data of a height")
}

// History has a copy of the work that waits, so the node needs neither the batch nor a peer that has it.
func TestADamagedBatchOfWorkThatWaitsCostsNothing(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	v, others, b := n.Nodes[3], n.Nodes[:3], &Books{Network: n}
	signalLedgers := func(s syscall.Signal) {
		for _, other := range others {
			Check(t, syscall.Kill(AwaitPID(t, other.Home.ApplicationPIDFile("ledger")), s))
		}
	}
	signalLedgers(syscall.SIGSTOP)
	resume := sync.OnceFunc(func() { signalLedgers(syscall.SIGCONT) })
	defer resume()
	c, waiting := n.Connect(others...), Tip()
	var paying errgroup.Group
	paying.Go(func() error {
		receipt, err := c.Submit(Patient(t), waiting)
		if err == nil {
			b.Record(receipt, waiting)
		}
		return err
	})
	Await(t, "work that waits", func() bool {
		return slices.ContainsFunc(v.Status().GetApplications(), func(a *apiv1.ApplicationStatus) bool { return a.Backlog > 0 })
	})
	v.Process.Stop()
	resume()
	Check(t, paying.Wait())

	v.DamageBatches()
	Start(v)
	AwaitReady(v)
	b.CheckNewest(v)
	b.CheckReceipts(v)
	paid := b.Entries[0]
	block, err := Ask(v.Raw.GetMegablock, &apiv1.GetMegablockRequest{Height: uint64(paid.Height), WithTransactions: true})
	Check(t, err)
	if sender := format.AddressOf(Alice); !bytes.Contains(must.Get(proto.Marshal(block)), sender[:]) {
		t.Error("its megablock lacks the transaction that waited")
	}
}

// The node misses a link only once it has started its applications. It then closes everything, fetches the link and begins again.
func TestApplicationsRunAfterAStartThatHadToFetchALink(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	v, b := n.Nodes[3], &Books{Network: n}
	Await(t, "votes under a charter", func() bool {
		status := v.Status()
		return status.GetCharterStart() > 1 && status.GetHeight() > status.GetCharterStart()+2
	})
	v.Process.Stop()

	flipABit(t, filepath.Join(v.Home.Data(config.Default()).Links(), "000000.link"))
	Start(v)
	AwaitReady(v)
	b.Pay(n.Connect(v))
	b.CheckNewest(v)
}

// Each file of the signer's, the node's and the ledger's is damaged in turn, in the
// state in which a crash left them all.
//
//gate:race never
func TestADamagedFileEndsInARecoveryOrAClearStop(t *testing.T) {
	n := StartNetwork(t, 1, 1, 1, 1)
	v, b, saved := n.Nodes[3], &Books{Network: n}, filepath.Join(t.TempDir(), "data")
	for range 2 { // a restart turns logs into tables
		stop := b.KeepPaying()
		b.AwaitMore(20)
		stop()
		v.AwaitHeight(b.Pay(n.Client))
		v.Process.Stop()
		Start(v)
		AwaitReady(v)
	}
	n.Client = n.Connect(n.Nodes[:3]...)

	// An earlier state of the signer's files would count as lost whatever its damage, so each
	// gets a crash of its own. They have no clear stop either: nobody may remove them.
	signerFiles, err := filepath.Glob(filepath.Join(v.SignerDir(), "*.[01]"))
	Check(t, err)
	if len(signerFiles) == 0 {
		t.Fatal("the signer has no files")
	}
	for _, path := range signerFiles {
		if ReadFile(t, path) == "" { // One save may have done for all stints.
			continue
		}
		Kill(v)
		flipABit(t, path)
		Start(v)
		c := n.Connect(v)
		Await(t, "a recovery from damage to "+path, func() bool { return v.Status().GetVoting() && b.ServedBy(c) })
		v.AwaitHeight(b.Pay(n.Client))
	}

	Kill(v)
	Check(t, os.CopyFS(saved, os.DirFS(v.DataDir())))
	Check(t, fs.WalkDir(os.DirFS(saved), ".", func(path string, entry fs.DirEntry, err error) error {
		content, _ := os.ReadFile(filepath.Join(saved, path))
		if err != nil || len(content) == 0 || strings.HasPrefix(path, "app") && !strings.Contains(path, "ledger") {
			return err
		}
		Check(t, os.RemoveAll(v.DataDir()))
		Check(t, os.CopyFS(v.DataDir(), os.DirFS(saved)))
		flipABit(t, filepath.Join(v.DataDir(), path))
		Start(v)
		v.Process.Doomed.Store(true)
		c, complaint := n.Connect(v), ""
		Await(t, "a recovery from damage to "+path+", or a complaint", func() bool {
			complaint = damageNamed.FindString(v.Logs())
			for _, e := range b.Entries {
				if v.StateOf(e.ID) == apiv1.Fate_STATE_UNKNOWN {
					t.Fatalf("after damage to %s, a receipt of height %d is unknown", path, e.Height)
				}
			}
			// The copy grows ever older, so the node may leap. It then votes before it has its history back.
			status := v.Status()
			return complaint != "" || status.GetVoting() && status.GetBackfillHeights() == 0 && b.ServedBy(c)
		})
		t.Logf("%s: %.300s", path, complaint)
		v.Process.Stop()
		InspectLogs(t, filepath.Dir(string(v.Home)))
		Check(t, os.RemoveAll(v.Home.Path("logs")))
		return os.Remove(v.Home.Path("node.log"))
	}))
}

// flipABit damages a file in place, in the middle of what is not padding.
func flipABit(t *testing.T, path string) {
	content := []byte(ReadFile(t, path))
	content[len(strings.TrimRight(string(content), "\x00"))/2] ^= 0x10
	Check(t, os.WriteFile(path, content, 0o600))
}

var damageNamed = regexp.MustCompile(`(?ms)^megablock: .*(move the directory aside|empty that directory)`)

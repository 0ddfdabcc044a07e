package e2e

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

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

func (p *process) ended() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// logs returns what the node and its ledger have written.
func (v *node) logs() string {
	node, _ := os.ReadFile(v.home.Path("node.log"))
	ledger, _ := os.ReadFile(v.home.LogFile("ledger"))
	return string(node) + string(ledger)
}

// smallDisk moves a node's data to a file system of its own, and returns the
// functions that take all its free space and give it back.
func (v *node) smallDisk() (fill, free func()) {
	t, dir, saved := v.t, v.dataDir(), filepath.Join(v.t.TempDir(), "data")
	check(t, os.CopyFS(saved, os.DirFS(dir)))
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=1g,mode=700"); err != nil {
		t.Skipf("this machine cannot stage a full disk: %v", err)
	}
	t.Cleanup(func() { check(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	check(t, os.CopyFS(dir, os.DirFS(saved)))
	ballast := filepath.Join(dir, "ballast")
	fill = func() {
		file, err := os.OpenFile(ballast, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		check(t, err)
		defer file.Close()
		for zeros := make([]byte, 1<<20); err == nil; {
			_, err = file.Write(zeros)
		}
	}
	return fill, func() { check(t, os.Remove(ballast)) }
}

func TestAFullDiskStopsANodeClearlyAndLosesNothing(t *testing.T) {
	n := newNetwork(t, 1, 1, 1, 1)
	fill, free := map[*node]func(){}, map[*node]func(){}
	for _, v := range n.nodes {
		fill[v], free[v] = v.smallDisk()
	}
	start(n.nodes...)
	awaitReady(n.nodes...)
	b := &books{network: n}
	stop := b.keepPaying()
	// The others go on without the first, and wait for the second.
	for _, v := range n.nodes[:2] {
		b.awaitMore(20)
		v.process.doomed.Store(true)
		await(t, v.name+" to stop", func() bool { fill[v](); return v.process.ended() })
		wantText(t, v.process.awaitExit(t), "exit status 1")
		wantText(t, v.logs(), "no space left on device", "has room, and start again")
	}
	for _, v := range n.nodes[:2] {
		free[v]()
		start(v)
	}
	b.awaitMore(20)
	stop()
	awaitReady(n.nodes...)
	b.checkReceipts(n.nodes...)
	b.checkNewest(n.nodes...)
}

// Validators with equal disks fill together, and then none can be emptied.
func TestADiskThatHistoryHasFilledIsMendedByALowerRetention(t *testing.T) {
	const room, retention = 300 << 20, 32 << 20
	n := newNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1)
	n.setPace(40)
	v := n.nodes[0]
	v.configure(func(c *config.Config) {
		c.Applications = map[string]config.Application{"counter": {Command: []string{self(t)}}}
	})
	v.smallDisk()
	check(t, os.WriteFile(filepath.Join(v.dataDir(), "ballast"), make([]byte, 1<<30-room), 0o600))
	start(v)
	awaitReady(v)
	v.process.doomed.Store(true)
	large := signedBy(alice, client.Leg("counter", "nothing", format.Bytes(make([]byte, largeBytes))))
	ends := func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var senders sync.WaitGroup
		for range roundTxs {
			senders.Go(func() { _, _ = n.client.Submit(ctx, large) })
		}
		senders.Wait()
		return v.process.ended()
	}
	await(t, "a full disk", ends)
	wantText(t, v.logs(), "no space left on device", "lower history.retention")

	// A service manager starts it again and again before the operator comes.
	full := v.dataMiB()
	for range 3 {
		start(v)
		v.process.doomed.Store(true)
		await(t, "another stop", ends)
	}
	if used := v.dataMiB() - full; used > room/8>>20 {
		t.Fatalf("starts that changed nothing have used %d MiB of the room for the one that will", used)
	}
	v.configure(func(c *config.Config) { c.History.Retention = config.Retention{Bytes: retention} })
	start(v)
	awaitReady(v)
	// How much that frees varies: the slower the machine, the more of the room Pebble had only reserved.
	const most = 1<<30 - room + retention*5/4
	await(t, "pruning", func() bool { return v.dataMiB() < min(full, most>>20) })
}

func TestADamagedBatchIsFetchedAgainForAReplay(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	v, b := n.nodes[3], &books{network: n}
	paid := b.pay(n.client)
	// Only the replay is to need this, and not the node's own state.
	v.awaitHeight(paid + 2)
	v.process.stop()

	v.damageBatches()
	check(t, os.RemoveAll(v.home.Data(config.Default()).Application("ledger")))
	start(v)
	awaitReady(v)
	b.checkNewest(v)
	wantText(t, v.logs(), "the disk has lost data of a height")
}

// History has a copy of the work that waits, so the node needs neither the batch nor a peer that has it.
func TestADamagedBatchOfWorkThatWaitsCostsNothing(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	v, others, b := n.nodes[3], n.nodes[:3], &books{network: n}
	signalLedgers := func(s syscall.Signal) {
		for _, other := range others {
			check(t, syscall.Kill(awaitPID(t, other.home.ApplicationPIDFile("ledger")), s))
		}
	}
	signalLedgers(syscall.SIGSTOP)
	resume := sync.OnceFunc(func() { signalLedgers(syscall.SIGCONT) })
	defer resume()
	c, waiting := n.connect(others...), tip()
	var paying errgroup.Group
	paying.Go(func() error {
		receipt, err := c.Submit(patient(t), waiting)
		if err == nil {
			b.record(receipt, waiting)
		}
		return err
	})
	await(t, "work that waits", func() bool {
		return slices.ContainsFunc(v.status().GetApplications(), func(a *apiv1.ApplicationStatus) bool { return a.Backlog > 0 })
	})
	v.process.stop()
	resume()
	check(t, paying.Wait())

	v.damageBatches()
	start(v)
	awaitReady(v)
	b.checkNewest(v)
	b.checkReceipts(v)
	paid := b.entries[0]
	block, err := ask(v.raw.GetMegablock, &apiv1.GetMegablockRequest{Height: uint64(paid.Height), WithTransactions: true})
	check(t, err)
	if sender := format.AddressOf(alice); !bytes.Contains(must.Get(proto.Marshal(block)), sender[:]) {
		t.Error("its megablock lacks the transaction that waited")
	}
}

// damageBatches spoils every batch of a stopped node that has a transaction of Alice's.
func (v *node) damageBatches() {
	files, err := filepath.Glob(filepath.Join(v.home.Data(config.Default()).Batches(), "*.log"))
	check(v.t, err)
	sender := format.AddressOf(alice)
	hits := 0
	for _, file := range files {
		sound := readFile(v.t, file)
		hits += strings.Count(sound, string(sender[:]))
		damaged := strings.ReplaceAll(sound, string(sender[:]), string(make([]byte, len(sender))))
		check(v.t, os.WriteFile(file, []byte(damaged), 0o600))
	}
	if hits == 0 {
		v.t.Fatal("no batch has a transaction of Alice's")
	}
}

// Each file of the signer's, the node's and the ledger's is damaged in turn, in the
// state in which a crash left them all.
func TestADamagedFileEndsInARecoveryOrAClearStop(t *testing.T) {
	n := startNetwork(t, 1, 1, 1, 1)
	v, b, saved := n.nodes[3], &books{network: n}, filepath.Join(t.TempDir(), "data")
	for range 2 { // a restart turns logs into tables
		stop := b.keepPaying()
		b.awaitMore(20)
		stop()
		v.awaitHeight(b.pay(n.client))
		v.process.stop()
		start(v)
		awaitReady(v)
	}
	n.client = n.connect(n.nodes[:3]...)

	// An earlier state of the signer's files would count as lost whatever its damage, so each
	// gets a crash of its own. They have no clear stop either: nobody may remove them.
	signerFiles, err := filepath.Glob(filepath.Join(v.signerDir(), "*.[01]"))
	check(t, err)
	if len(signerFiles) == 0 {
		t.Fatal("the signer has no files")
	}
	for _, path := range signerFiles {
		kill(v)
		flipABit(t, path)
		start(v)
		c := n.connect(v)
		await(t, "a recovery from damage to "+path, func() bool { return v.status().GetVoting() && b.servedBy(c) })
		v.awaitHeight(b.pay(n.client))
	}

	kill(v)
	check(t, os.CopyFS(saved, os.DirFS(v.dataDir())))
	check(t, fs.WalkDir(os.DirFS(saved), ".", func(path string, entry fs.DirEntry, err error) error {
		content, _ := os.ReadFile(filepath.Join(saved, path))
		if err != nil || len(content) == 0 || strings.HasPrefix(path, "app") && !strings.Contains(path, "ledger") {
			return err
		}
		check(t, os.RemoveAll(v.dataDir()))
		check(t, os.CopyFS(v.dataDir(), os.DirFS(saved)))
		flipABit(t, filepath.Join(v.dataDir(), path))
		start(v)
		v.process.doomed.Store(true)
		c, complaint := n.connect(v), ""
		await(t, "a recovery from damage to "+path+", or a complaint", func() bool {
			complaint = damageNamed.FindString(v.logs())
			return complaint != "" || v.status().GetVoting() && b.servedBy(c)
		})
		t.Logf("%s: %.300s", path, complaint)
		v.process.stop()
		inspectLogs(t, filepath.Dir(string(v.home)))
		check(t, os.RemoveAll(v.home.Path("logs")))
		return os.Remove(v.home.Path("node.log"))
	}))
}

// flipABit damages a file in place, in the middle of what is not padding.
func flipABit(t *testing.T, path string) {
	content := []byte(readFile(t, path))
	content[len(strings.TrimRight(string(content), "\x00"))/2] ^= 0x10
	check(t, os.WriteFile(path, content, 0o600))
}

var damageNamed = regexp.MustCompile(`(?ms)^megablock: .*(move the directory aside|empty that directory)`)

// servedBy reports whether a client gets every receipt and the newest state at
// once. What it does get must be right.
func (b *books) servedBy(c *client.Client) bool {
	ctx, cancel := context.WithTimeout(b.t.Context(), 5*time.Second)
	defer cancel()
	newest := b.entries[len(b.entries)-1].Height
	for _, e := range b.entries {
		fate, err := c.Lookup(ctx, e.ID, client.ReadOptions{MinHeight: newest})
		if err != nil {
			return false
		}
		if fate.Receipt == nil || fate.Height != e.Height || fate.Receipt.Outcome != e.Outcome {
			b.t.Fatalf("%s had a receipt at height %d, and now has %+v", e.ID, e.Height, fate)
		}
	}
	answer, err := c.Query(ctx, client.Query{Application: "ledger", Key: accountKey(payee)}, client.ReadOptions{MinHeight: newest})
	if err != nil {
		return false
	}
	if usd, eur := b.balances(answer.Value); (tally{usd, usd, eur}) != b.tallyAt(answer.Height) {
		b.t.Fatalf("the payee has %d USD and %d EUR, but the receipts say %+v", usd, eur, b.tallyAt(answer.Height))
	}
	return true
}

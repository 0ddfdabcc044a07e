package harness

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/node/config"
)

func (p *Process) Ended() bool {
	select {
	case <-p.Done:
		return true
	default:
		return false
	}
}

// Logs returns what the node and its ledger have written.
func (v *Node) Logs() string {
	node, _ := os.ReadFile(v.Home.Path("node.log"))
	ledger, _ := os.ReadFile(v.Home.LogFile("ledger"))
	return string(node) + string(ledger)
}

// SmallDisk moves a node's data to a file system of its own, and returns the
// functions that take all its free space and give it back.
func (v *Node) SmallDisk() (fill, free func()) { return v.SmallDiskAt(v.DataDir()) }

// SmallDiskAt is [Node.SmallDisk] for any directory.
func (v *Node) SmallDiskAt(dir string) (fill, free func()) {
	t, saved := v.T, filepath.Join(v.T.TempDir(), "data")
	Check(t, os.MkdirAll(dir, 0o700))
	Check(t, os.CopyFS(saved, os.DirFS(dir)))
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=1g,mode=700"); err != nil {
		t.Skipf("this machine cannot stage a full disk: %v", err)
	}
	t.Cleanup(func() { Check(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	Check(t, os.CopyFS(dir, os.DirFS(saved)))
	ballast := filepath.Join(dir, "ballast")
	fill = func() {
		file, err := os.OpenFile(ballast, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		Check(t, err)
		defer file.Close()
		for zeros := make([]byte, 1<<20); err == nil; {
			_, err = file.Write(zeros)
		}
	}
	return fill, func() { Check(t, os.Remove(ballast)) }
}

// DamageBatches spoils every batch of a stopped node that has a transaction of Alice's.
func (v *Node) DamageBatches() {
	files, err := filepath.Glob(filepath.Join(v.Home.Data(config.Default()).Batches(), "*.log"))
	Check(v.T, err)
	sender := format.AddressOf(Alice)
	hits := 0
	for _, file := range files {
		sound := ReadFile(v.T, file)
		hits += strings.Count(sound, string(sender[:]))
		damaged := strings.ReplaceAll(sound, string(sender[:]), string(make([]byte, len(sender))))
		Check(v.T, os.WriteFile(file, []byte(damaged), 0o600))
	}
	if hits == 0 {
		v.T.Fatal("no batch has a transaction of Alice's")
	}
}

// ServedBy reports whether a client gets every receipt and the newest state at
// once. What it does get must be right.
func (b *Books) ServedBy(c *client.Client) bool {
	ctx, cancel := context.WithTimeout(b.T.Context(), 5*time.Second)
	defer cancel()
	newest := b.Entries[len(b.Entries)-1].Height
	for _, e := range b.Entries {
		fate, err := c.Lookup(ctx, e.ID, client.ReadOptions{MinHeight: newest})
		if err != nil {
			return false
		}
		if fate.Receipt == nil || fate.Height != e.Height || fate.Receipt.Outcome != e.Outcome {
			b.T.Fatalf("%s had a receipt at height %d, and now has %+v", e.ID, e.Height, fate)
		}
	}
	answer, err := c.Query(ctx, client.Query{Application: "ledger", Key: AccountKey(Payee)}, client.ReadOptions{MinHeight: newest})
	if err != nil {
		return false
	}
	if usd, eur := b.Balances(answer.Value); (Tally{usd, usd, eur}) != b.TallyAt(answer.Height) {
		b.T.Fatalf("the payee has %d USD and %d EUR, but the receipts say %+v", usd, eur, b.TallyAt(answer.Height))
	}
	return true
}

// OnDisk runs a script that knows the node's home as $1, and a directory beside it as $2.
func (v *Node) OnDisk(script string) error {
	return exec.Command("sh", "-ec", script, "sh", string(v.Home), v.Outside()).Run()
}

// Outside returns a directory beside the node's home.
func (v *Node) Outside() string { return string(v.Home) + "-outside" }

// FillDisk takes all the room on a node's disk but for so many bytes.
func (v *Node) FillDisk(spare int64) {
	ballast := must.Get(os.OpenFile(v.Home.Path("ballast"), os.O_WRONLY|os.O_CREATE, 0o600))
	defer ballast.Close()
	size := must.Get(ballast.Stat()).Size()
	for step := int64(1 << 30); step >= 4096; {
		if unix.Fallocate(int(ballast.Fd()), 0, size, step) == nil {
			size += step
		} else {
			step /= 2
		}
	}
	Check(v.T, ballast.Truncate(max(size-spare, 0)))
}

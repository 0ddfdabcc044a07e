package signer

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/node/config"
)

var namesAHeight = regexp.MustCompile(`height \d+`)

// All validators lose decided heights, and keep their signers' records. The handbook's steps then bring a copy back.
//
//gate:run -long
//gate:race never
func TestTheChainHaltsAtAHeightThatNobodyHasUntilACopyIsSupplied(t *testing.T) {
	if !*Long {
		t.Skip("needs -long")
	}
	t.Parallel()
	for name, c := range map[string]struct{ old, keepsEngine bool }{
		"empty":                          {},
		"old":                            {old: true},
		"empty but for the certificates": {keepsEngine: true},
		"old but for the certificates":   {old: true, keepsEngine: true},
	} {
		t.Run(name, func(t *testing.T) {
			n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1, 1)
			d, aside := StartDiary(n), t.TempDir()
			copyDir := func(from, to string) { Check(t, exec.Command("cp", "-a", from, to).Run()) }
			place := func(v *Node, age string) string { return filepath.Join(aside, v.Name+age) }
			Kill(n.Nodes...)
			for _, v := range n.Nodes {
				copyDir(v.DataDir(), place(v, "old"))
			}
			Start(n.Nodes...)
			for range 5 {
				d.GoOn()
			}
			AwaitReady(n.Nodes...)

			d.OnReceipt.Await(n, func() {}, Strike(n.Nodes...))
			AwaitExits(n.Nodes...)
			for _, v := range n.Nodes {
				Check(t, os.Rename(v.DataDir(), place(v, "new")))
				if c.old {
					copyDir(place(v, "old"), v.DataDir())
				}
				if engine := v.Home.Data(config.Default()).Engine(); c.keepsEngine {
					Check(t, os.RemoveAll(engine))
					Check(t, os.MkdirAll(v.DataDir(), 0o700))
					copyDir(config.Data(place(v, "new")).Engine(), engine)
				}
			}
			time.Sleep(time.Second) // for the receipts that were on their way
			last := d.Newest.Load()
			Start(n.Nodes...)
			Within(80*time.Second, func() bool {
				for _, v := range n.Nodes {
					if s := v.Status(); s.GetReady() || s.GetAdmitting() || d.Newest.Load() > last {
						t.Fatalf("nobody has height %d, and the chain goes on: %v", last, s)
					}
				}
				return false
			})
			for _, v := range n.Nodes {
				detail := v.Status().GetDetail()
				if t.Logf("after receipts of height %d, %s has %d and says: %s", last, v.Name, v.Status().GetHeight(), detail); !namesAHeight.MatchString(detail) {
					t.Errorf("%s names no height", v.Name)
				}
			}

			// Only a quorum is sure to have the newest height, so any two copies have it. They go to other validators.
			for i, v := range n.Nodes[:2] {
				v.Process.Stop()
				Check(t, os.RemoveAll(v.DataDir()))
				copyDir(place(n.Nodes[2+i], "new"), v.DataDir())
				Start(v)
			}
			d.GoOn()
			d.Close(n.Nodes...)
		})
	}
}

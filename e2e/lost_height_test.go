package e2e

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"tidewater.example/megablock/internal/node/config"
)

// -long adds a height that nobody has, late neighbours and the full floods. It is off by default for the time
// and cores that they take: run it after a change to catching up or to a bound on memory. No gain was
// measured, but only its mixed flood shows the limit of journal/bugs/api/sent-replies-pile-up.md.
var long = flag.Bool("long", false, "run the tests that take minutes, or a machine to themselves")

var namesAHeight = regexp.MustCompile(`height \d+`)

// All validators lose decided heights, and keep their signers' records. The handbook's steps then bring a copy back.
func TestTheChainHaltsAtAHeightThatNobodyHasUntilACopyIsSupplied(t *testing.T) {
	if !*long {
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
			n := newNetworkOf(t, builtIn("ledger", "exchange"), 1, 1, 1, 1)
			d, aside := startDiary(n), t.TempDir()
			copyDir := func(from, to string) { check(t, exec.Command("cp", "-a", from, to).Run()) }
			place := func(v *node, age string) string { return filepath.Join(aside, v.name+age) }
			kill(n.nodes...)
			for _, v := range n.nodes {
				copyDir(v.dataDir(), place(v, "old"))
			}
			start(n.nodes...)
			for range 5 {
				d.goOn()
			}
			awaitReady(n.nodes...)

			d.onReceipt.await(n, func() {}, strike(n.nodes...))
			awaitExits(n.nodes...)
			for _, v := range n.nodes {
				check(t, os.Rename(v.dataDir(), place(v, "new")))
				if c.old {
					copyDir(place(v, "old"), v.dataDir())
				}
				if engine := v.home.Data(config.Default()).Engine(); c.keepsEngine {
					check(t, os.RemoveAll(engine))
					check(t, os.MkdirAll(v.dataDir(), 0o700))
					copyDir(config.Data(place(v, "new")).Engine(), engine)
				}
			}
			time.Sleep(time.Second) // for the receipts that were on their way
			last := d.newest.Load()
			start(n.nodes...)
			within(80*time.Second, func() bool {
				for _, v := range n.nodes {
					if s := v.status(); s.GetReady() || s.GetAdmitting() || d.newest.Load() > last {
						t.Fatalf("nobody has height %d, and the chain goes on: %v", last, s)
					}
				}
				return false
			})
			for _, v := range n.nodes {
				detail := v.status().GetDetail()
				if t.Logf("after receipts of height %d, %s has %d and says: %s", last, v.name, v.status().GetHeight(), detail); !namesAHeight.MatchString(detail) {
					t.Errorf("%s names no height", v.name)
				}
			}

			// Only a quorum is sure to have the newest height, so any two copies have it. They go to other validators.
			for i, v := range n.nodes[:2] {
				v.process.stop()
				check(t, os.RemoveAll(v.dataDir()))
				copyDir(place(n.nodes[2+i], "new"), v.dataDir())
				start(v)
			}
			d.goOn()
			d.close(n.nodes...)
		})
	}
}

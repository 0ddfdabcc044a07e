package main

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"

	"tidewater.example/megablock/cmd/trial/internal/report"
	"tidewater.example/megablock/internal/base/must"
)

var (
	forgedLine  = regexp.MustCompile(`"forged a proposal" (height=\d+ round=\d+) forgery=(\S+)`)
	refusedLine = regexp.MustCompile(`"proposal not accepted" .*?(height=\d+ round=\d+) `)
)

// The turns of a validator that injects are passed, so its proposals meet nobody. These three only
// forge, each in turn. They are honest outside their own phases, and log what they refuse.
//
//gate:class quiet
func TestEveryForgeryMeetsTheVoters(t *testing.T) {
	if testing.Short() {
		t.Skip("it runs a network")
	}
	t.Parallel()
	networks <- struct{}{}
	defer func() { <-networks }()
	p := &part{clients: true, shares: 1, validators: []int{0, 1, 2, 3}}
	p.keep = t.TempDir()
	p.overrides.BlockInterval = "50ms"
	if err := p.read("testdata/forgeries.json"); err != nil {
		t.Fatal(err)
	}
	r, err := report.Judge(p.run(t.Context(), t.Output()))
	if err != nil {
		t.Fatal(err)
	}
	bug{}.judge(t, r)

	var logs strings.Builder
	kept := os.DirFS(p.keep)
	for _, name := range must.Get(fs.Glob(kept, "*/node.log")) {
		logs.Write(must.Get(fs.ReadFile(kept, name)))
	}
	refusedTurns := map[string]bool{}
	for _, match := range refusedLine.FindAllStringSubmatch(logs.String(), -1) {
		refusedTurns[match[1]] = true
	}
	tried, refused := map[string]bool{}, map[string]bool{}
	for _, match := range forgedLine.FindAllStringSubmatch(logs.String(), -1) {
		turn, forgery := match[1], match[2]
		t.Log(turn, forgery, "refused:", refusedTurns[turn])
		tried[forgery] = true
		refused[forgery] = refused[forgery] || refusedTurns[turn]
	}
	for _, forgery := range []string{"invalid-transaction", "split-bundles", "forged-transcript", "wrong-root", "phantom-batches", "wrong-results"} {
		if !refused[forgery] {
			t.Errorf("no voter has refused %s (tried: %v)", forgery, tried[forgery])
		}
	}
	if !tried["false-overruns"] { // which leave the megablock valid
		t.Error("false-overruns was not tried")
	}
}

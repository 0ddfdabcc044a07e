package main

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

func TestNobodySealsACallThatWouldRunOtherwiseThanItReads(t *testing.T) {
	g, method, amount := new(genesis.Genesis), format.EncodeCall("pay"), format.Uint(5).Append(nil)
	// The text is as long as what stands for the feed, so the call reads as a text and 5. A longer value brings its own amount.
	text := []byte{byte(format.KindText), byte(len(format.Text("%0.0").Append(nil)))}
	for name, c := range map[string]struct {
		before []byte
		shown  bool
	}{
		"between values":      {method, true},
		"in another encoding": {[]byte{0xff}, true},
		"inside a value":      {slices.Concat(method, text), false},
	} {
		deal := client.Transaction{Sections: format.Sections{Reference: 1, NotAfter: 1, Feeds: []format.Feed{{Leg: 1, Offset: len(c.before)}}}}
		deal.Act(format.OneKey(format.Address{1}).Party(), format.Leg{App: "a"}, format.Leg{App: "b", Call: slices.Concat(c.before, amount)})
		file := filepath.Join(t.TempDir(), "deal.json")
		must.Do(os.WriteFile(file, must.Get(client.Propose(g.Hash(), deal)).Encode(), 0o600))
		if _, err := readProposals(g, []string{file}); (err == nil) != c.shown {
			t.Errorf("a feed %s: %v", name, err)
		}
	}
}

package client

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"tidewater.example/megablock/internal/base/must"
)

func TestWhomToBelieve(t *testing.T) {
	bases := map[basis]string{unconfirmed: "unconfirmed", allEndpoints: "endpoints", namedArchive: "archive", overAThird: "third"}
	persistences := map[persistence]string{askOn: "on", askBriefly: "briefly", askNoMore: "stop"}
	for line := range strings.Lines(string(must.Get(os.ReadFile("testdata/belief.txt")))) {
		given, want, isCase := strings.Cut(strings.TrimSpace(line), " -> ")
		if !isCase {
			continue
		}
		var h hearing
		must.Get(fmt.Sscan(given, &h.total, &h.reach, &h.heard, &h.backing))
		facts := map[string]*bool{
			"backed": &h.backed, "archived": &h.archived, "lacking": &h.lacking, "opposed": &h.opposed, "awaited": &h.awaited, "archiveAwaited": &h.archiveAwaited,
		}
		for _, fact := range strings.Fields(given)[4:] {
			*facts[fact] = true
		}
		if got := bases[h.basis()] + " " + persistences[h.persistence()]; got != want {
			t.Errorf("%s: got %s, want %s", given, got, want)
		}
	}
}

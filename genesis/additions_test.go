package genesis_test

import (
	"encoding/hex"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
)

// laterCharter is one that a later release has made.
func laterCharter() *genesis.Charter {
	_, c := sampleCharter()
	c.Format, c.Additions = 9, c.Additions.With(1000, []byte{1, 2}).With(998, []byte{3})
	return c
}

func TestAdditionsVector(t *testing.T) {
	want := strings.TrimSpace(string(must.Get(os.ReadFile("testdata/additions.txt"))))
	if got := hex.EncodeToString(laterCharter().Encode()); got != want {
		t.Errorf("the encoding has changed to %s", got)
	}
}

func TestOnlyClientsSkipAdditionsAndOnlyEvenOnes(t *testing.T) {
	for _, c := range []struct {
		format       uint64
		tag          genesis.Tag
		client, node error
	}{
		{genesis.Format4, 0, nil, nil},
		{genesis.NewestFormat + 1, 0, nil, genesis.ErrUpgradeNeeded},
		{genesis.Format4, 1000, nil, genesis.ErrUpgradeNeeded},
		{genesis.Format4, 1001, genesis.ErrUpgradeNeeded, genesis.ErrUpgradeNeeded},
	} {
		_, charter := sampleCharter()
		if charter.Format = c.format; c.tag != 0 {
			charter.Additions = charter.Additions.With(c.tag, []byte{1})
		}
		parsed := must.Get(genesis.ParseCharter(charter.Encode()))
		if parsed.Hash() != charter.Hash() || !errors.Is(parsed.CheckForClient(), c.client) || !errors.Is(parsed.CheckForNode(), c.node) {
			t.Errorf("format %d with tag %d: a client says %v, and a node %v", c.format, c.tag, parsed.CheckForClient(), parsed.CheckForNode())
		}
	}
}

func TestAdditionsHaveOneEncoding(t *testing.T) {
	one := []byte{1}
	for _, additions := range []genesis.Additions{{{4, one}, {2, one}}, {{2, one}, {2, one}}, {{200, nil}}} {
		c := laterCharter()
		c.Additions = additions
		if _, err := genesis.ParseCharter(c.Encode()); err == nil {
			t.Errorf("%v is accepted", additions)
		}
	}
}

func TestChangesNameAnUnknownAddition(t *testing.T) {
	old := laterCharter()
	next := old.Clone()
	next.Additions = next.Additions.With(998, nil)
	if lines := genesis.Changes(old, next); !slices.Contains(lines, "addition 998, which this release does not know, changes") {
		t.Errorf("the changes are %q", lines)
	}
}

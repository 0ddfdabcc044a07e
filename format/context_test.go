package format

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"
)

func sampleContext() Context {
	return Context{
		Leg:   1,
		Legs:  []SignedLeg{{Leg{"a", []byte{7}}, Address{1}}, {Leg{"b", []byte{8, 9}}, Address{2}}},
		Feeds: []Feed{{Leg: 1, Offset: 2, From: 0, Value: 3}},
		Fed:   [][]byte{{1, 5}},
	}
}

func TestTheEncodingOfAContextIsFixed(t *testing.T) {
	zeros := strings.Repeat("00", 31)
	want := "0102" + "0161010701" + zeros + "016202080902" + zeros + "0101020003" + "020105"
	if got := hex.EncodeToString(sampleContext().Append(nil)); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func FuzzContext(f *testing.F) {
	f.Add(sampleContext().Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if c, err := ParseContext(b); err == nil && (!bytes.Equal(c.Append(nil), b) || len(c.Sources()) > len(c.Feeds)) {
			t.Errorf("%x decodes as %v", b, c)
		}
	})
}

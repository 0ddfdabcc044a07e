package appkit

import (
	"errors"
	"testing"

	"tidewater.example/megablock/appkit/internal/trie"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/history/historytest"
)

func TestWritesThatNoApplicationCouldMakeAreRefused(t *testing.T) {
	g := historytest.Genesis(1, 1, 10)
	h := must.Get(Open(App{Name: "app0", Run: func(*Leg) error { return nil }}, Options{Genesis: g, Accounts: []Address{}}))
	defer h.Close()
	write := func(key, value []byte) []byte { return codec.AppendBytes(codec.AppendBytes(nil, key), value) }
	sound := write([]byte("key"), []byte("value"))
	for name, writes := range map[string][]byte{
		"an empty key":        write(nil, []byte{1}),
		"the store's own key": write([]byte(proof.AnchorKey), []byte{1}),
		"a long key":          write(make([]byte, trie.MaxKeyBytes+1), []byte{1}),
		"a long value":        write([]byte{1}, make([]byte, trie.MaxValueBytes+1)),
		"half a value":        sound[:len(sound)-1],
		"no value":            sound[:4],
	} {
		if _, err := h.Apply(t.Context(), must.Get(h.Info(t.Context())).Version, append(sound[:len(sound):len(sound)], writes...)); !errors.Is(err, protocol.ErrBadChunk) {
			t.Errorf("%s gives: %v", name, err)
		}
	}
}

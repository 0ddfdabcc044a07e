package machine

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
)

func FuzzPackedLogs(f *testing.F) {
	f.Add([]byte{}, uint8(0))
	f.Add(append(make([]byte, 40), 1, 0, 2), uint8(4))
	f.Add(bytes.Repeat([]byte{0xff}, 64), uint8(1))
	f.Fuzz(func(t *testing.T, data []byte, topics uint8) {
		_, _ = UnpackLogs(data) // must not panic
		l := &types.Log{Address: common.BytesToAddress(data), Topics: []common.Hash{}, Data: append([]byte{}, data...)}
		for i := range int(topics % 5) {
			l.Topics = append(l.Topics, common.BytesToHash(data[:min(i, len(data))]))
		}
		want := []*types.Log{l, l}
		if got, err := UnpackLogs(PackLogs(want)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%v comes back as %v (%v)", want, got, err)
		}
	})
}

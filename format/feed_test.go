package format_test

import (
	"bytes"
	"testing"

	"tidewater.example/megablock/format"
)

func TestAFeedTakesAValueOfAtMost64Bytes(t *testing.T) {
	t.Parallel()
	longest := bytes.Repeat([]byte{7}, 64)
	outputs := format.Outputs{format.NewOutput([][]byte{longest, bytes.Repeat([]byte{7}, 65)}, nil)}
	for value, want := range [][]byte{longest, nil, nil} {
		if got, ok := (format.Feed{Leg: 1, Value: uint8(value)}).In(outputs); ok != (want != nil) || !bytes.Equal(got, want) {
			t.Errorf("value %d is %x, %t", value, got, ok)
		}
	}
}

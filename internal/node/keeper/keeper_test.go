package keeper

import (
	"testing"

	"tidewater.example/megablock/format"
)

func TestLegsGrowWithProgressAndStuckWorkCostsOneATurn(t *testing.T) {
	var a application
	for i, s := range []struct {
		due    string
		steps  uint64
		height format.Height
		want   int
	}{
		{"false", 0, 1, 0}, {"true", 0, 2, 1}, {"true", 0, 3, 0}, {"true", 9, 4, 2}, {"true", 27, 5, 4}, {"true", 63, 6, 4},
		{"true", 63, 5 + patience, 0}, {"true", 63, 6 + patience, 1}, {"false", 64, 7 + patience, 0}, {"true", 64, 8 + patience, 1},
	} {
		if got := a.observe(format.Values{format.Text(s.due), format.Uint(s.steps)}.Append(nil), s.height); got != s.want {
			t.Errorf("step %d sends %d legs, want %d", i, got, s.want)
		}
	}
}

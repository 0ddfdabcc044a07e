package abci

import (
	"testing"

	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
)

// At the path /newest, an [echoing] application returns the number of the last block that it has run, whichever is asked for.
func TestAnUntrueSettingGivesNoWrongRead(t *testing.T) {
	for name, c := range map[string]struct {
		settings string
		height   format.Height
		want     string
	}{
		"committed_reads":  {`{"key_path": "/newest", "committed_reads": true}`, 2, "3"},
		"historical_paths": {`{"key_path": "/newest", "historical_paths": ["/newest"]}`, 1, "2"},
	} {
		t.Run(name, func(t *testing.T) {
			bug := knownbug.Expect(t, "an ABCI read is wrong if "+name+" is untrue of the program")
			r := program{settings: c.settings, open: func(string) (types.Application, error) { return new(echoing), nil }}.start(t, shortDir(t))
			r.advance(2)                          // block 3
			r.execute(r.info().Version, 3, "a=b") // which is not settled
			if got, err := r.Query(t.Context(), protocol.QueryRequest{Height: c.height, Key: []byte("a")}); err == nil && string(got.Value) != c.want {
				bug.Errorf("a read of block %s has seen block %s", c.want, got.Value)
			}
		})
	}
}

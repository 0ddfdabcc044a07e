package abci

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"testing"

	"github.com/cometbft/cometbft/abci/types"
	"google.golang.org/protobuf/encoding/protowire"

	"tidewater.example/megablock/internal/base/knownbug"
)

// Every validator gets the same reply at each attempt, so none gets past that block.
func TestDataCannotMakeTheResultsOfABlockTooLarge(t *testing.T) {
	bug := knownbug.Expect(t, "a block whose results have over 256 MiB of data stops an ABCI application")
	const data = maxReplyBytes + 1
	var heads []byte
	for _, field := range []protowire.Number{2, 2, 21} { // Data, in TxResults, in FinalizeBlock
		heads = append(protowire.AppendVarint(protowire.AppendTag(nil, field, protowire.BytesType), uint64(len(heads)+data)), heads...)
	}
	framed := append(protowire.AppendVarint(nil, uint64(len(heads)+data)), heads...)
	switch err := readReply(bufio.NewReader(io.MultiReader(bytes.NewReader(framed), zeros{})), 21, new(types.ResponseFinalizeBlock)); {
	case errors.Is(err, errTooLarge):
		bug.Errorf("%v", err)
	case err != nil:
		t.Error(err)
	}
}

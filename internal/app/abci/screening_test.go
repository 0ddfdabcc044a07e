package abci

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/cometbft/cometbft/abci/types"

	"tidewater.example/megablock/internal/base/knownbug"
)

// A sequenced application accepts a block only if each transaction is ACCOUNT/SEQUENCE, and each account's count up from 0.
type sequenced struct{ types.BaseApplication }

func (sequenced) ProcessProposal(_ context.Context, request *types.RequestProcessProposal) (*types.ResponseProcessProposal, error) {
	next := map[string]int{}
	for _, tx := range request.Txs {
		account, sequence, _ := strings.Cut(string(tx), "/")
		if sequence != fmt.Sprint(next[account]) {
			return &types.ResponseProcessProposal{Status: types.ResponseProcessProposal_REJECT}, nil
		}
		next[account]++
	}
	return &types.ResponseProcessProposal{Status: types.ResponseProcessProposal_ACCEPT}, nil
}

func TestAStrangerCannotHaveValidTransactionsScreenedOut(t *testing.T) {
	for name, strangers := range map[string][]string{"junk": {"junk"}, "two that conflict": {"bob/0", "bob/0"}} {
		t.Run(name, func(t *testing.T) {
			bug := knownbug.Expect(t, "a stranger can have valid transactions rejected by an ABCI application whose ProcessProposal checks one against another")
			r := program{open: func(string) (types.Application, error) { return new(sequenced), nil }}.start(t, shortDir(t))
			honest := []string{"alice/0", "alice/1", "alice/2", "alice/3"}
			alone := r.execute(r.info().Version, 1, honest...)
			beside := r.execute(alone.Version, 2, append(strangers, honest...)...)
			for i, tx := range honest {
				if code := alone.Results[i].Code; code != "" {
					t.Fatalf("%s is rejected as %s without the stranger", tx, code)
				}
				if code := beside.Results[len(strangers)+i].Code; code != "" {
					bug.Errorf("%s is rejected as %s", tx, code)
				}
			}
		})
	}
}

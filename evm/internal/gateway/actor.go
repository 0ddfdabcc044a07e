package gateway

import (
	"bytes"
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/client/evm"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/format"
)

// checkActor refuses a bundle whose dry run changes what the gateway's actor holds, since any client can act for that account.
// It sees the records that name the account, its coins, and the tokens that log their transfers as the standards say.
func (g *Gateway) checkActor(ctx context.Context, trace *client.Trace) error {
	actor := g.Actor()
	address, tokens, coins := common.Address(evm.AddressOf(actor)), tally{}, map[string][]byte{}
	changes := func(what, application string) error {
		return fmt.Errorf("it would change %s of the gateway's actor in %s, which any client can act for: name your own account", what, application)
	}
	for _, leg := range trace.Legs {
		isInstance := evm.Runs(g.Network, leg.Application)
		for _, w := range leg.Writes {
			if isInstance && bytes.Equal(w.Key, state.Accounts.Key(address)) {
				account, _ := state.Accounts.Parse(w.Value) // A deleted one has no coins.
				coins[leg.Application] = account.Balance
			} else if !isInstance && (bytes.Contains(w.Key, actor[:]) || bytes.Contains(w.Value, actor[:])) {
				return changes("a record", leg.Application)
			}
		}
		_, messages, _ := machine.Report(leg.Output)
		for _, m := range messages {
			if isInstance && m.Run != nil {
				logs, _ := machine.UnpackLogs(m.Run.Logs) // The instance has packed them.
				tokens.add(leg.Application, address, logs)
			}
		}
	}
	for token, change := range tokens {
		if change.Sign() != 0 {
			return changes("the tokens "+token.contract.Hex(), token.instance)
		}
	}
	for instance, after := range coins {
		before, err := g.accountAt(ctx, instance, address, trace.Height)
		if err != nil {
			return err
		} else if !bytes.Equal(before.Balance, after) {
			return changes("the coins", instance)
		}
	}
	return nil
}

func (g *Gateway) accountAt(ctx context.Context, instance string, a common.Address, height format.Height) (state.Account, error) {
	answer, err := g.nodes.Query(ctx, client.Query{Application: instance, Key: state.Accounts.Key(a)}, client.ReadOptions{Height: height})
	if err != nil || answer.Value == nil {
		return state.Account{}, err
	}
	return state.Accounts.Parse(answer.Value)
}

// A tally has the net change of one holder's tokens.
type tally map[holding]*big.Int

type holding struct {
	instance string
	contract common.Address
	item     common.Hash // of ERC-721, or the hash of the items and amounts of ERC-1155
}

var (
	transfer       = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))
	multiTransfers = []common.Hash{
		crypto.Keccak256Hash([]byte("TransferSingle(address,address,address,uint256,uint256)")),
		crypto.Keccak256Hash([]byte("TransferBatch(address,address,address,uint256[],uint256[])")),
	}
)

func (t tally) add(instance string, holder common.Address, logs []*types.Log) {
	for _, l := range logs {
		token, amount, parties := holding{instance: instance, contract: l.Address}, common.Big1, l.Topics[min(1, len(l.Topics)):]
		switch {
		case len(l.Topics) == 3 && l.Topics[0] == transfer:
			amount = new(big.Int).SetBytes(l.Data)
		case len(l.Topics) == 4 && l.Topics[0] == transfer:
			token.item = l.Topics[3]
		case len(l.Topics) == 4 && slices.Contains(multiTransfers, l.Topics[0]):
			token.item, parties = crypto.Keccak256Hash(l.Data), l.Topics[2:]
		default:
			continue
		}
		if t[token] == nil {
			t[token] = new(big.Int)
		}
		if parties[0] == common.BytesToHash(holder[:]) {
			t[token].Sub(t[token], amount)
		}
		if parties[1] == common.BytesToHash(holder[:]) {
			t[token].Add(t[token], amount)
		}
	}
}

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/cosmos/cosmos-sdk/client/tx"
	"github.com/cosmos/cosmos-sdk/crypto/keys/secp256k1"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/types/address"
	"github.com/cosmos/cosmos-sdk/types/tx/signing"
	authsigning "github.com/cosmos/cosmos-sdk/x/auth/signing"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
)

const (
	denom    = "stake"
	funds    = 1_000_000
	gasLimit = 200_000
)

// funded lists the accounts of the genesis, by account number.
var funded = []string{"alice", "bob"}

// keyOf derives a key from a name, so these keys are no secret.
func keyOf(name string) *secp256k1.PrivKey { return secp256k1.GenPrivKeyFromSecret([]byte(name)) }

func addressOf(name string) sdk.AccAddress { return sdk.AccAddress(keyOf(name).PubKey().Address()) }

// config returns the application's config for the network's genesis.
func (e encoding) config() ([]byte, error) {
	var accounts authtypes.GenesisAccounts
	bank := banktypes.DefaultGenesisState()
	for number, name := range funded {
		accounts = append(accounts, authtypes.NewBaseAccount(addressOf(name), nil, uint64(number), 0))
		bank.Balances = append(bank.Balances, banktypes.Balance{Address: addressOf(name).String(), Coins: sdk.NewCoins(sdk.NewInt64Coin(denom, funds))})
	}
	auth := authtypes.NewGenesisState(authtypes.DefaultParams(), accounts)
	return json.MarshalIndent(map[string]any{
		"chain_id":         chainID,
		"key_path":         "/store/bank/key",
		"historical_paths": []string{"/store/bank/key", "/cosmos.bank.v1beta1.Query/", "/cosmos.auth.v1beta1.Query/"},
		"snapshots":        true,
		"committed_reads":  true,
		"app_state":        appState{e.codec.MustMarshalJSON(auth), e.codec.MustMarshalJSON(bank)},
	}, "", "  ")
}

// send returns an ordinary signed SDK transaction with one MsgSend.
func (e encoding) send(from, to, amount, sequenceText string) ([]byte, error) {
	number := slices.Index(funded, from)
	if number < 0 {
		return nil, fmt.Errorf("the sender must be one of %v", funded)
	}
	coins, err := sdk.ParseCoinsNormalized(amount)
	if err != nil {
		return nil, err
	}
	sequence, err := strconv.ParseUint(sequenceText, 10, 64)
	if err != nil {
		return nil, err
	}
	builder, key, mode := e.tx.NewTxBuilder(), keyOf(from), signing.SignMode_SIGN_MODE_DIRECT
	builder.SetGasLimit(gasLimit)
	if err := builder.SetMsgs(banktypes.NewMsgSend(addressOf(from), addressOf(to), coins)); err != nil {
		return nil, err
	}
	// The signer's description is itself signed, so it goes in first.
	if err := builder.SetSignatures(signing.SignatureV2{PubKey: key.PubKey(), Data: &signing.SingleSignatureData{SignMode: mode}, Sequence: sequence}); err != nil {
		return nil, err
	}
	signer := authsigning.SignerData{Address: addressOf(from).String(), ChainID: chainID, AccountNumber: uint64(number), Sequence: sequence, PubKey: key.PubKey()}
	signature, err := tx.SignWithPrivKey(context.Background(), mode, signer, builder, key, e.tx, sequence)
	if err != nil {
		return nil, err
	}
	if err := builder.SetSignatures(signature); err != nil {
		return nil, err
	}
	return e.tx.TxEncoder()(builder.GetTx())
}

// balanceKey returns the key under which the bank keeps a balance, in decimal.
func balanceKey(name string) []byte {
	return slices.Concat(banktypes.BalancesPrefix.Bytes(), address.MustLengthPrefix(addressOf(name)), []byte(denom))
}

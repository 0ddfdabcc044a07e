package main

import (
	"encoding/json"
	"errors"
	"path/filepath"

	"cosmossdk.io/log"
	"cosmossdk.io/store/snapshots"
	snapshottypes "cosmossdk.io/store/snapshots/types"
	storetypes "cosmossdk.io/store/types"
	txsigning "cosmossdk.io/x/tx/signing"
	abci "github.com/cometbft/cometbft/abci/types"
	dbm "github.com/cosmos/cosmos-db"
	"github.com/cosmos/cosmos-sdk/baseapp"
	"github.com/cosmos/cosmos-sdk/client"
	"github.com/cosmos/cosmos-sdk/codec"
	"github.com/cosmos/cosmos-sdk/codec/address"
	codectypes "github.com/cosmos/cosmos-sdk/codec/types"
	"github.com/cosmos/cosmos-sdk/runtime"
	"github.com/cosmos/cosmos-sdk/std"
	sdk "github.com/cosmos/cosmos-sdk/types"
	"github.com/cosmos/cosmos-sdk/x/auth/ante"
	authkeeper "github.com/cosmos/cosmos-sdk/x/auth/keeper"
	authtx "github.com/cosmos/cosmos-sdk/x/auth/tx"
	authtypes "github.com/cosmos/cosmos-sdk/x/auth/types"
	bankkeeper "github.com/cosmos/cosmos-sdk/x/bank/keeper"
	banktypes "github.com/cosmos/cosmos-sdk/x/bank/types"
	consensuskeeper "github.com/cosmos/cosmos-sdk/x/consensus/keeper"
	consensustypes "github.com/cosmos/cosmos-sdk/x/consensus/types"
	"github.com/cosmos/gogoproto/proto"
)

const (
	chainID = "bankchain"
	// A snapshot is taken every snapshotInterval blocks, and keptSnapshots stay.
	snapshotInterval, keptSnapshots = 100, 2
)

var addresses = address.NewBech32Codec(sdk.Bech32MainPrefix)

type encoding struct {
	codec *codec.ProtoCodec
	tx    client.TxConfig
}

func newEncoding() (encoding, error) {
	registry, err := codectypes.NewInterfaceRegistryWithOptions(codectypes.InterfaceRegistryOptions{
		ProtoFiles:     proto.HybridResolver,
		SigningOptions: txsigning.Options{AddressCodec: addresses, ValidatorAddressCodec: address.NewBech32Codec(sdk.Bech32PrefixValAddr)},
	})
	if err != nil {
		return encoding{}, err
	}
	std.RegisterInterfaces(registry)
	authtypes.RegisterInterfaces(registry)
	banktypes.RegisterInterfaces(registry)
	cdc := codec.NewProtoCodec(registry)
	return encoding{cdc, authtx.NewTxConfig(cdc, authtx.DefaultSignModes)}, nil
}

// An appState is the genesis of each module.
type appState struct {
	Auth json.RawMessage `json:"auth"`
	Bank json.RawMessage `json:"bank"`
}

// openChain returns a chain of the SDK's auth and bank modules, with its state in
// dir. Nothing in it knows about megablocks.
func (e encoding) openChain(dir string, logger log.Logger) (*baseapp.BaseApp, error) {
	db, err := dbm.NewGoLevelDB("application", dir, nil)
	if err != nil {
		return nil, err
	}
	snapshotStore, err := openSnapshots(filepath.Join(dir, "snapshots"))
	if err != nil {
		return nil, err
	}
	app := baseapp.NewBaseApp(chainID, logger, db, e.tx.TxDecoder(), baseapp.SetChainID(chainID),
		baseapp.SetSnapshot(snapshotStore, snapshottypes.NewSnapshotOptions(snapshotInterval, keptSnapshots)))
	app.SetInterfaceRegistry(e.codec.InterfaceRegistry())
	keys := storetypes.NewKVStoreKeys(authtypes.StoreKey, banktypes.StoreKey, consensustypes.StoreKey)
	app.MountKVStores(keys)

	authority := authtypes.NewModuleAddress("gov").String()
	consensus := consensuskeeper.NewKeeper(e.codec, runtime.NewKVStoreService(keys[consensustypes.StoreKey]), authority, runtime.EventService{})
	accounts := authkeeper.NewAccountKeeper(e.codec, runtime.NewKVStoreService(keys[authtypes.StoreKey]), authtypes.ProtoBaseAccount,
		map[string][]string{authtypes.FeeCollectorName: nil}, addresses, sdk.Bech32MainPrefix, authority)
	bank := bankkeeper.NewBaseKeeper(e.codec, runtime.NewKVStoreService(keys[banktypes.StoreKey]), accounts, nil, authority, logger)

	app.SetParamStore(consensus.ParamsStore)
	banktypes.RegisterMsgServer(app.MsgServiceRouter(), bankkeeper.NewMsgServerImpl(bank))
	banktypes.RegisterQueryServer(app.GRPCQueryRouter(), bank)
	authtypes.RegisterQueryServer(app.GRPCQueryRouter(), authkeeper.NewQueryServer(accounts))
	app.SetInitChainer(func(ctx sdk.Context, request *abci.RequestInitChain) (*abci.ResponseInitChain, error) {
		var (
			state     appState
			authState authtypes.GenesisState
			bankState banktypes.GenesisState
		)
		if err := json.Unmarshal(request.AppStateBytes, &state); err != nil {
			return nil, err
		}
		if err := errors.Join(e.codec.UnmarshalJSON(state.Auth, &authState), e.codec.UnmarshalJSON(state.Bank, &bankState)); err != nil {
			return nil, err
		}
		accounts.InitGenesis(ctx, authState)
		bank.InitGenesis(ctx, &bankState)
		return &abci.ResponseInitChain{}, nil
	})
	anteHandler, err := ante.NewAnteHandler(ante.HandlerOptions{AccountKeeper: accounts, BankKeeper: bank, SignModeHandler: e.tx.SignModeHandler()})
	if err != nil {
		return nil, err
	}
	app.SetAnteHandler(anteHandler)
	return app, app.LoadLatestVersion()
}

func openSnapshots(dir string) (*snapshots.Store, error) {
	db, err := dbm.NewGoLevelDB("metadata", dir, nil)
	if err != nil {
		return nil, err
	}
	return snapshots.NewStore(db, dir)
}

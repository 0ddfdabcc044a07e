package state_test

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/math"
	"github.com/ethereum/go-ethereum/consensus/misc/eip4844"
	"github.com/ethereum/go-ethereum/core"
	"github.com/ethereum/go-ethereum/core/rawdb"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/tests"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/evm/internal/state"
	"tidewater.example/megablock/internal/base/must"
)

var stateTests = flag.String("state-tests", "", "a `directory` of Ethereum's state tests, which are not part of this project")

type fixture struct {
	Env struct {
		CurrentCoinbase                                                        common.Address
		CurrentRandom                                                          common.Hash
		CurrentGasLimit, CurrentNumber, CurrentTimestamp, CurrentExcessBlobGas math.HexOrDecimal64
		CurrentBaseFee                                                         *math.HexOrDecimal256
	}
	Pre  types.GenesisAlloc
	Post map[string][]expectation
}

type expectation struct {
	Hash, Logs      common.Hash
	TxBytes         hexutil.Bytes
	ExpectException string
}

// TestEthereumsStateTests runs each case on the journal and the kit's tables. A case may fail only if it also does on
// go-ethereum's own state. Every case of Prague is run under Osaka's rules too, with go-ethereum's state as the judge.
func TestEthereumsStateTests(t *testing.T) {
	if *stateTests == "" {
		t.Skip("give -state-tests")
	}
	inLeg, counts := onTheKit(t), map[string]int{}
	must.Do(filepath.WalkDir(*stateTests, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".json") || strings.Contains(path, "/.meta/") {
			return err
		}
		var fixtures map[string]fixture
		text := must.Get(os.ReadFile(path))
		must.Do(json.Unmarshal(text, &fixtures))
		for name, f := range fixtures {
			check := func(fork string, want expectation) (err error) {
				inLeg(func(leg *appkit.Leg) { err = f.check(leg, tests.Forks[fork], want) })
				return err
			}
			for _, fork := range []string{"Cancun", "Prague", "Osaka"} {
				for i, want := range f.Post[fork] {
					if err := check(fork, want); err == nil {
						counts[fork+" passed"]++
					} else if counts[fork+" failed, as on go-ethereum's state"]++; passesOnGeth(text, name, fork, i) {
						t.Errorf("%s, %s, case %d: %v", name, fork, i, err)
					}
				}
			}
			for i, want := range f.Post["Prague"] {
				if err := check("Osaka", f.onGeth(tests.Forks["Osaka"], want.TxBytes)); err != nil {
					t.Errorf("%s, Prague's case %d under Osaka: %v", name, i, err)
				}
				counts["Prague's compared under Osaka"]++
			}
		}
		return nil
	}))
	if t.Log(counts); len(counts) == 0 {
		t.Error("it has found no tests")
	}
}

func passesOnGeth(text []byte, name, fork string, index int) bool {
	var all map[string]*tests.StateTest
	must.Do(json.Unmarshal(text, &all))
	return all[name].Run(tests.StateSubtest{Fork: fork, Index: index}, vm.Config{}, false, rawdb.HashScheme, func(error, *tests.StateTestState) {}) == nil
}

func hashOf(logs []*types.Log) common.Hash {
	return crypto.Keccak256Hash(must.Get(rlp.EncodeToBytes(logs)))
}

func rootOf(config *params.ChainConfig, accounts types.GenesisAlloc) common.Hash {
	return (&core.Genesis{Config: config, Alloc: accounts}).ToBlock().Root()
}

func (f *fixture) onGeth(config *params.ChainConfig, tx []byte) expectation {
	st := tests.MakePreState(rawdb.NewMemoryDatabase(), f.Pre, false, rawdb.HashScheme)
	defer st.Close()
	if err := f.run(st.StateDB, config, tx); err != nil {
		return expectation{Hash: rootOf(config, f.Pre), TxBytes: tx, ExpectException: err.Error()}
	}
	logs := st.StateDB.Logs()
	return expectation{Hash: st.StateDB.IntermediateRoot(config.Rules(common.Big1, true, 1)), Logs: hashOf(logs), TxBytes: tx}
}

func (f *fixture) check(leg *appkit.Leg, config *params.ChainConfig, want expectation) error {
	w := newWorld(leg, f.Pre)
	j := state.NewJournal(w)
	switch err := f.run(j, config, want.TxBytes); {
	case (err != nil) != (want.ExpectException != ""):
		return fmt.Errorf("the transaction's error is %w, want %q", err, want.ExpectException)
	case err == nil && hashOf(j.Logs()) != want.Logs:
		return errors.New("the logs differ")
	case err == nil:
		j.Flush(leg)
	}
	after, err := w.dump()
	if err == nil && rootOf(config, after) != want.Hash {
		err = errors.New("the root differs")
	}
	return err
}

func (f *fixture) run(db vm.StateDB, config *params.ChainConfig, raw []byte) error {
	tx, env := new(types.Transaction), f.Env
	if err := tx.UnmarshalBinary(slices.Clone(raw)); err != nil {
		return err
	}
	m, err := core.TransactionToMessage(tx, types.LatestSigner(config), (*big.Int)(env.CurrentBaseFee))
	if err != nil {
		return err
	}
	header := &types.Header{Time: uint64(env.CurrentTimestamp), ExcessBlobGas: new(uint64(env.CurrentExcessBlobGas))}
	if len(m.BlobHashes) > eip4844.MaxBlobsPerBlock(config, header.Time) {
		return errors.New("too many blobs")
	}
	machine := vm.NewEVM(vm.BlockContext{
		CanTransfer: core.CanTransfer, Transfer: core.Transfer, Coinbase: env.CurrentCoinbase, GasLimit: uint64(env.CurrentGasLimit),
		GetHash:     func(n uint64) common.Hash { return crypto.Keccak256Hash(fmt.Append(nil, n)) },
		BlockNumber: new(big.Int).SetUint64(uint64(env.CurrentNumber)), Time: header.Time, Random: &env.CurrentRandom, Difficulty: common.Big0,
		BaseFee: (*big.Int)(env.CurrentBaseFee), BlobBaseFee: eip4844.CalcBlobFee(config, header),
	}, db, config, vm.Config{})
	defer machine.Release()
	_, err = core.ApplyMessage(machine, m, core.NewGasPool(uint64(env.CurrentGasLimit)))
	return err
}

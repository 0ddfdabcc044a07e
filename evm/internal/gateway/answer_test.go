package gateway

import (
	"context"
	"encoding/json"
	"errors"
	"math/big"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/core/vm"
	"github.com/ethereum/go-ethereum/core/vm/program"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"

	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/evm/internal/machine"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
)

// offline returns a gateway without nodes, whose latest block is the first.
func offline(t *testing.T) *Gateway {
	g := &Gateway{index: openTestIndex(t, vfs.NewMem()), chain: 1, work: make(chan struct{}, maxWorking), pool: newPool(nil)}
	g.tip = tip{progress: progress{Latest: 1}, grown: make(chan struct{})}
	return g
}

// addLogs adds a block whose transactions each log some zeros.
func (g *Gateway) addLogs(transactions, zeros int) {
	b, logs := &block{Number: g.newest().Latest + 1}, []*types.Log{{Data: make([]byte, zeros)}}
	for range transactions {
		b.include(included{FirstLog: b.logs, Tx: types.NewTx(&plain), Run: machine.Run{Logs: machine.PackLogs(logs)}}, logs)
	}
	must.Do(g.extend([]*block{b}, 0, time.Now().Add(time.Hour)))
}

func TestLogsOfZerosStayWithinTheBoundsOnAnswers(t *testing.T) {
	g := offline(t)
	g.addLogs(0, 0)
	polled := filters{g, lru.NewCache[rpc.ID, *filter](1)}
	id := must.Get(polled.NewFilter(criteria{}))
	g.addLogs(10, 1<<20)
	g.addLogs(20, 1<<20)
	requests, end := context.WithCancel(t.Context())
	defer end()
	var next [2]uint
	for range 3 {
		logs := must.Get(polled.GetFilterChanges(requests, id)).([]*types.Log)
		if size := len(must.Get(json.Marshal(logs))); size > maxAnswerBytes {
			t.Errorf("a filter's changes take %d bytes", size)
		}
		for _, l := range logs {
			if next[l.BlockNumber-3]++; l.Index+1 != next[l.BlockNumber-3] {
				t.Fatalf("log %d of block %d is out of order", l.Index, l.BlockNumber)
			}
		}
	}
	if next != [2]uint{10, 20} {
		t.Errorf("the filter has given %v logs", next)
	}
	must.Get(eth{g}.GetLogs(requests, criteria{FromBlock: numbered(3), ToBlock: numbered(3)}))
	if _, err := (eth{g}).GetLogs(requests, criteria{FromBlock: numbered(4)}); !errors.Is(err, errBusy) {
		t.Errorf("beside four answers that have not been sent: %v", err)
	}
	for end(); g.answerBytes.Load() > 0; {
		time.Sleep(time.Millisecond)
	}
	if _, err := (eth{g}).GetLogs(t.Context(), criteria{FromBlock: numbered(3)}); err == nil || !strings.Contains(err.Error(), "from 0x3 to 0x3") {
		t.Errorf("the logs of both blocks: %v", err)
	}
	_, logsErr := eth{g}.GetLogs(t.Context(), criteria{FromBlock: numbered(4)})
	if _, err := (eth{g}).GetBlockReceipts(t.Context(), *numbered(4)); !errors.Is(err, errTooLarge) || !errors.Is(logsErr, errTooLarge) {
		t.Errorf("the large block's receipts: %v; its logs: %v", err, logsErr)
	}
}

func TestASubscriberThatMissesNewsLosesItsConnection(t *testing.T) {
	for name, miss := range map[string]func(g *Gateway, failing *atomic.Bool){
		"a write fails":          func(g *Gateway, failing *atomic.Bool) { failing.Store(true); g.addLogs(1, 1) },
		"a block cannot be read": func(g *Gateway, _ *atomic.Bool) { must.Do(g.extend([]*block{{Number: 9}}, 0, time.Now())) },
	} {
		t.Run(name, func(t *testing.T) {
			var failing atomic.Bool
			g, s := offline(t), newServer(Access{}, func() error { return map[bool]error{true: errBusy}[failing.Load()] })
			must.Do(s.rpc.RegisterName("eth", eth{g}))
			defer g.subscribers.Wait()
			web := httptest.NewServer(s)
			defer web.Close()
			defer s.rpc.Stop()
			conn := must.Get(dial(web.URL, ""))
			defer conn.Close()
			must.Do(conn.WriteMessage(websocket.TextMessage, []byte(`{"jsonrpc":"2.0","id":1,"method":"eth_subscribe","params":["logs"]}`)))
			must.Do(conn.ReadJSON(new(any)))
			g.addLogs(1, 1)
			must.Do(conn.ReadJSON(new(any)))
			miss(g, &failing)
			must.Do(conn.SetReadDeadline(time.Now().Add(time.Minute))) // only turns a hang into a failure
			if _, _, err := conn.ReadMessage(); !websocket.IsUnexpectedCloseError(err) {
				t.Errorf("the connection is not closed: %v", err)
			}
		})
	}
}

// Each of the first slots names the next one to read, so a guess at those is wrong.
func TestACallOfManySlotsTakesFewRoundTrips(t *testing.T) {
	const chained, slots = 12, 300
	sum, create := program.New().Push(0), program.New()
	for i := range chained {
		sum.Op(vm.SLOAD)
		create.Sstore(i, i+1)
	}
	for i := range slots {
		sum.Push(1000+i).Op(vm.SLOAD, vm.ADD)
	}
	create.Sstore(1000+slots-1, 100).ReturnViaCodeCopy(sum.Push(0).Op(vm.MSTORE).Return(0, common.HashLength).Bytes())
	inFakeTime(t, func(t *testing.T) {
		c, w := startChain(t), evmtest.NewWallet("a", 1)
		c.send(w.SignTx(types.DynamicFeeTx{Gas: 1_000_000, Data: create.Bytes()}))
		p, began := c.startGateway(vfs.NewCrashableMem()), time.Now()
		got, err := p.Call(t.Context(), callArgs{To: new(crypto.CreateAddress(w.Address, 0)), Data: new(hexutil.Bytes)}, nil, nil)
		if trips := time.Since(began) / roundTrip; err != nil || new(big.Int).SetBytes(got).Int64() != chained+100 || trips > 2*chained {
			t.Errorf("after %d round trips the sum is %s (%v)", trips, got, err)
		}
	})
}

// A guess of zero leads nowhere in a list, and hides an array's entries behind its length.
func TestACallWhoseReadsDependOnEachOtherRunsSeldomAndStillGuesses(t *testing.T) {
	const chained, entries = 40, 300
	inFakeTime(t, func(t *testing.T) {
		p, began := startChain(t).startGateway(vfs.NewCrashableMem()), time.Now()
		runs := must.Get(inView(t.Context(), p.g, nil, func(v *view) (runs int, _ error) {
			v.withoutGuesses(func() {
				runs++
				for i := range chained + entries {
					if v.Account(common.BigToAddress(big.NewInt(int64(i)))); i < chained && len(v.guessed) > 0 {
						return
					}
				}
			})
			return runs, nil
		}))
		if trips := time.Since(began) / roundTrip; runs > 5 || trips > 3*chained {
			t.Errorf("it ran %d times, in %d round trips", runs, trips)
		}
	})
}

func TestACallThatRequiresEachSlotTakesFewRoundTrips(t *testing.T) {
	const slots = 300
	bug := knownbug.Expect(t, "a call that fails on a slot of zero reads its slots one by one")
	inFakeTime(t, func(t *testing.T) {
		p, began := startChain(t).startGateway(vfs.NewCrashableMem()), time.Now()
		_, err := inView(t.Context(), p.g, nil, func(v *view) (struct{}, error) {
			v.withoutGuesses(func() {
				for i := 0; i < slots && len(v.guessed) == 0; i++ {
					v.Account(common.BigToAddress(big.NewInt(int64(i))))
				}
			})
			return struct{}{}, nil
		})
		if trips := time.Since(began) / roundTrip; err != nil || trips > slots/2 {
			bug.Errorf("it took %d round trips (%v)", trips, err)
		}
	})
}

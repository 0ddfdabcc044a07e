package gateway

import (
	"net/http/httptest"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gorilla/websocket"

	"tidewater.example/megablock/evm/internal/evmtest"
	"tidewater.example/megablock/internal/base/must"
)

// A keeper writes a new waiting transaction at each call.
type keeper struct {
	index  *index
	wallet *evmtest.Wallet
}

func (k keeper) Keep() error { return k.index.keep(signed(k.wallet, plain)) }

func TestWhatABatchHasKeptSurvivesAPowerLossAfterItsAnswer(t *testing.T) {
	const batch = `[{"jsonrpc":"2.0","id":1,"method":"test_keep"},{"jsonrpc":"2.0","id":2,"method":"test_keep"}]`
	for name, ask := range map[string]func(url string){
		"over HTTP": func(url string) { post(url, batch) },
		"over a WebSocket": func(url string) {
			conn := must.Get(dial(url, ""))
			defer conn.Close()
			must.Do(conn.WriteMessage(websocket.TextMessage, []byte(batch)))
			must.Do(conn.ReadJSON(new(any)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewCrashableMem()
			x := openTestIndex(t, disk)
			s := newServer(Access{}, x.sync)
			must.Do(s.rpc.RegisterName("test", keeper{x, evmtest.NewWallet("payer", 1)}))
			web := httptest.NewServer(s)
			defer web.Close()
			defer s.rpc.Stop()
			ask(web.URL)
			kept := 0
			for range scan[waiting](openTestIndex(t, disk.CrashClone(vfs.CrashCloneCfg{})), []byte{keyWaiting}, []byte{keyWaiting + 1}) {
				kept++
			}
			if kept != 2 {
				t.Errorf("%d of 2 transactions are left", kept)
			}
		})
	}
}

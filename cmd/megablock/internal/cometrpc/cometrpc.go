// Package cometrpc lets the clients of an ABCI application, such as CosmJS, use it through CometBFT's JSON-RPC.
// It is a client of the network: it puts each transaction in an envelope, and verifies the receipt.
package cometrpc

import (
	"context"
	"encoding/hex"
	"errors"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"

	abcitypes "github.com/cometbft/cometbft/abci/types"
	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/libs/bytes"
	"github.com/cometbft/cometbft/libs/log"
	results "github.com/cometbft/cometbft/rpc/core/types"
	"github.com/cometbft/cometbft/rpc/jsonrpc/server"
	rpc "github.com/cometbft/cometbft/rpc/jsonrpc/types"
	"github.com/cometbft/cometbft/types"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// version is the release of CometBFT whose RPC this is. Clients choose their decoding by it.
	version = "0.38.0"
	// maxRequestBytes has room for the largest transaction in base64.
	maxRequestBytes = 2 * format.MaxTxBytes
	// otherCode stands for a rejection that has no code of the application's.
	otherCode = 1
)

// A Network gives verified answers. See [client.Client].
type Network interface {
	Roots(ctx context.Context, o client.ReadOptions) (*client.Certificate, error)
	Query(ctx context.Context, q client.Query, o client.ReadOptions) (*client.Answer, error)
	Sync(ctx context.Context) (format.Height, error)
	History(ctx context.Context, q client.HistoryQuery, o client.ReadOptions) (*client.HistoryPage, error)
	SubmitSigned(ctx context.Context, tx *format.Tx) (*client.Receipt, error)
	Lookup(ctx context.Context, id format.ID, o client.ReadOptions) (*client.Fate, error)
}

// Config is what [Handler] works with.
type Config struct {
	Network     Network
	Application string
	Part        format.Part
	// ChainID returns the one in force.
	ChainID func(context.Context) (string, error)
	// Wrap signs an envelope for a call to the application. Unless last is zero, no later height may order it.
	Wrap func(call []byte, last format.Height) (*format.Tx, error)
	// Timeout bounds each caller's wait.
	Timeout time.Duration
}

type gateway struct {
	Config
	life    context.Context
	outbox  *outbox
	history *reader
}

// Handler serves JSON-RPC by POST. It refuses pages of other origins, which could spend the payer's credit.
// It follows what it has sent until ctx ends.
func Handler(ctx context.Context, config Config) http.Handler {
	g := &gateway{Config: config, life: ctx, history: newReader(ctx, config)}
	g.outbox = newOutbox(g.send)
	methods := http.NewServeMux()
	server.RegisterRPCFuncs(methods, map[string]*server.RPCFunc{
		"health":              server.NewRPCFunc(func(*rpc.Context) (*results.ResultHealth, error) { return new(results.ResultHealth), nil }, ""),
		"status":              server.NewRPCFunc(g.status, ""),
		"abci_query":          server.NewRPCFunc(g.query, "path,data,height,prove"),
		"broadcast_tx_async":  server.NewRPCFunc(g.broadcast, "tx"),
		"broadcast_tx_sync":   server.NewRPCFunc(g.broadcast, "tx"),
		"broadcast_tx_commit": server.NewRPCFunc(g.commit, "tx"),
		"tx":                  server.NewRPCFunc(g.lookUp, "hash,prove"),
		"tx_search":           server.NewRPCFunc(g.search, "query,prove,page,per_page,order_by"),
	}, log.NewNopLogger())
	mux := http.NewServeMux()
	mux.Handle("POST /{$}", http.MaxBytesHandler(methods, maxRequestBytes))
	return http.NewCrossOriginProtection().Handler(byOwnName(mux))
}

// byOwnName keeps a page from passing for the same origin by having its name resolve to loopback (DNS rebinding).
func byOwnName(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		local, _ := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
		name := (&url.URL{Host: r.Host}).Hostname()
		if local != nil && local.IP.IsLoopback() && net.ParseIP(name) == nil && !strings.EqualFold(name, "localhost") {
			http.Error(w, "on loopback, call this gateway localhost or by its IP address", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

func (g *gateway) status(c *rpc.Context) (*results.ResultStatus, error) {
	ctx, cancel := context.WithTimeout(c.Context(), g.Timeout)
	defer cancel()
	certificate, err := g.Network.Roots(ctx, client.ReadOptions{})
	if err != nil {
		return nil, err
	}
	chainID, err := g.ChainID(ctx)
	if err != nil {
		return nil, err
	}
	m, nobody := certificate.Manifest, make(ed25519.PubKey, ed25519.PubKeySize)
	sub, _ := m.SubBlock(g.Part)
	status := &results.ResultStatus{
		SyncInfo: results.SyncInfo{
			LatestBlockHeight: int64(m.Height), LatestBlockTime: time.UnixMilli(m.Time).UTC(), LatestBlockHash: m.Root[:], LatestAppHash: sub.Root[:],
		},
		ValidatorInfo: results.ValidatorInfo{Address: nobody.Address(), PubKey: nobody},
	}
	info := &status.NodeInfo
	info.Network, info.Version = chainID, version
	// The gateway is no peer, but clients refuse these if they are empty.
	info.Moniker, info.ListenAddr, info.DefaultNodeID = "megablock", "none", "0000000000000000000000000000000000000000"
	return status, nil
}

var errNoProofs = errors.New("this gateway gives no proofs")

func (g *gateway) query(c *rpc.Context, path string, data bytes.HexBytes, height int64, prove bool) (*results.ResultABCIQuery, error) {
	if prove {
		return nil, errNoProofs
	}
	if height < 0 || strings.Contains(path, "?") {
		return nil, errors.New("a height is not negative, and a path holds no question mark")
	}
	ctx, cancel := context.WithTimeout(c.Context(), g.Timeout)
	defer cancel()
	response, err := g.ask(ctx, path, data, format.Height(height))
	if err != nil {
		return nil, err
	}
	return &results.ResultABCIQuery{Response: *response}, nil
}

func (g *gateway) ask(ctx context.Context, path string, data []byte, height format.Height) (*abcitypes.ResponseQuery, error) {
	question := client.Query{Application: g.Application, Call: append([]byte(path+"?"), data...), Unproven: true}
	answer, err := g.Network.Query(ctx, question, client.ReadOptions{Height: height})
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Code == apiv1.ErrorCode_ERROR_CODE_QUERY_REJECTED {
		// A refusal has the node's newest height, and not the one that was read.
		return &abcitypes.ResponseQuery{Code: codeIn(refusal.Message), Log: refusal.Message, Height: int64(height)}, nil
	} else if err != nil {
		return nil, err
	}
	return &abcitypes.ResponseQuery{Value: answer.Value, Height: int64(answer.Height)}, nil
}

// applicationCode finds the application's own code in the adapter's words for a rejection.
var applicationCode = regexp.MustCompile(`\bcode ([1-9]\d*)`)

func codeIn(text string) uint32 {
	if found := applicationCode.FindStringSubmatch(text); found != nil {
		if code, err := strconv.ParseUint(found[1], 10, 32); err == nil {
			return uint32(code)
		}
	}
	return otherCode
}

// settle returns a transaction's result. The delivery goes on if that takes too long, or the caller hangs up.
func (g *gateway) settle(ctx context.Context, tx types.Tx) (*results.ResultTx, error) {
	d, err := g.outbox.post(tx)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, g.Timeout)
	defer cancel()
	select {
	case <-d.done:
		return g.fate(ctx, d, false)
	case <-ctx.Done():
		return nil, d.unsettled()
	}
}

func (g *gateway) broadcast(c *rpc.Context, tx types.Tx) (*results.ResultBroadcastTx, error) {
	result, err := g.settle(c.Context(), tx)
	if err != nil {
		return nil, err
	}
	r := result.TxResult
	return &results.ResultBroadcastTx{Hash: result.Hash, Code: r.Code, Codespace: r.Codespace, Log: r.Log}, nil
}

func (g *gateway) commit(c *rpc.Context, tx types.Tx) (*results.ResultBroadcastTxCommit, error) {
	result, err := g.settle(c.Context(), tx)
	if err != nil {
		return nil, err
	}
	r := result.TxResult
	committed := &results.ResultBroadcastTxCommit{TxResult: r, Hash: result.Hash, Height: result.Height}
	if result.Height == 0 {
		committed.CheckTx = abcitypes.ResponseCheckTx{Code: r.Code, Codespace: r.Codespace, Log: r.Log}
	}
	return committed, nil
}

func (g *gateway) lookUp(c *rpc.Context, hash []byte, prove bool) (*results.ResultTx, error) {
	if prove {
		return nil, errNoProofs
	}
	d, err := g.outbox.finished(hash)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(c.Context(), g.Timeout)
	defer cancel()
	return g.fate(ctx, d, true)
}

var byHash = regexp.MustCompile(`^\s*tx\.hash\s*=\s*'([[:xdigit:]]{64})'\s*$`)

func (g *gateway) search(c *rpc.Context, query string, prove bool, page, _ *int, _ string) (*results.ResultTxSearch, error) {
	found := byHash.FindStringSubmatch(query)
	if found == nil || page != nil && *page != 1 {
		return nil, errors.New("this gateway searches only for tx.hash='HEX', which has one page")
	}
	hash, _ := hex.DecodeString(found[1]) // the pattern has checked it
	result, err := g.lookUp(c, hash, prove)
	if err != nil {
		return nil, err
	}
	return &results.ResultTxSearch{Txs: []*results.ResultTx{result}, TotalCount: 1}, nil
}

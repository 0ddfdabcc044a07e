package api_test

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/slowtest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A miser speaks HTTP/2 frame by frame, and grants no window. So it is sent the
// headers of replies, and never a byte of their bodies.
type miser struct {
	*http2.Framer
	last uint32 // the newest stream

	// These count the frames that it has been sent.
	headers, resets, pongs atomic.Int64
}

func newMiser(t *testing.T, node *apitest.Node) *miser {
	conn := must.Get(net.Dial("tcp", strings.TrimPrefix(node.URL, "http://")))
	t.Cleanup(func() { conn.Close() })
	must.Get(io.WriteString(conn, http2.ClientPreface))
	m := &miser{Framer: http2.NewFramer(conn, nil)}
	_ = m.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	_ = m.WriteSettingsAck()
	go func() {
		for reader := http2.NewFramer(nil, conn); ; {
			frame, err := reader.ReadFrame()
			if err != nil {
				return
			}
			switch frame.(type) {
			case *http2.HeadersFrame:
				m.headers.Add(1)
			case *http2.RSTStreamFrame:
				m.resets.Add(1)
			case *http2.PingFrame:
				m.pongs.Add(1)
			}
		}
	}()
	return m
}

// open starts a request, whose headers are names and values in turn.
func (m *miser) open(method, path string, headers ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for pair := range slices.Chunk(append([]string{":method", method, ":scheme", "http", ":authority", "node", ":path", path}, headers...), 2) {
		_ = encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1], Sensitive: true})
	}
	m.last += 1 + m.last%2
	_ = m.WriteHeaders(http2.HeadersFrameParam{StreamID: m.last, BlockFragment: block.Bytes(), EndHeaders: true})
}

// call sends a whole unary request, and asks for the reply in the same encoding.
func (m *miser) call(procedure, contentType string, body []byte) {
	m.open(http.MethodPost, procedure, "content-type", contentType, "content-length", fmt.Sprint(len(body)))
	for frame := range slices.Chunk(body, 16<<10) {
		_ = m.WriteData(m.last, false, frame)
	}
	_ = m.WriteData(m.last, true, nil)
}

// sync waits until the node has read all that it was sent.
func (m *miser) sync(t *testing.T) {
	before := m.pongs.Load()
	_ = m.WritePing(false, [8]byte{})
	apitest.Await(t, "the ping is answered", func() bool { return m.pongs.Load() > before })
}

// awaitAnswers waits until so many calls have been answered or reset. It gives up only
// if the answers stop: under the race detector, a busy core takes a minute over them all.
func (m *miser) awaitAnswers(t *testing.T, calls int64) {
	for n := range calls {
		apitest.Await(t, "another call is answered", func() bool { return m.headers.Load()+m.resets.Load() > n })
	}
}

// liveMiB returns the size of the heap without its garbage. The collector spares whatever
// is made while it runs, so all of that is taken off, however long it has run.
func liveMiB() int {
	var before, after runtime.MemStats
	runtime.GC() // with the next, this empties each sync.Pool
	runtime.ReadMemStats(&before)
	runtime.GC()
	runtime.ReadMemStats(&after)
	made := after.TotalAlloc - before.TotalAlloc
	return int((after.HeapAlloc - min(made, after.HeapAlloc)) >> 20)
}

// watch takes a measure again and again, until the function that it returns is asked for the highest.
func watch(every time.Duration, measure func() int) (peak func() int) {
	var (
		highest int
		done    atomic.Bool
		sampler sync.WaitGroup
	)
	sampler.Go(func() {
		for last := false; !last; time.Sleep(every) {
			last = done.Load()
			highest = max(highest, measure())
		}
	})
	return func() int {
		done.Store(true)
		sampler.Wait()
		return highest
	}
}

// peakMiB returns by how much the live heap was seen to grow while f ran.
func peakMiB(f func()) (grown int) {
	before := liveMiB()
	peak := watch(100*time.Millisecond, liveMiB)
	defer func() { grown = peak() - before }()
	f()
	return grown
}

// encodingJSON returns how many goroutines are encoding a reply in JSON at one instant.
func encodingJSON() int {
	stacks := make([]byte, 8<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte("jsonCodec.MarshalAppend("))
}

// commitMegabytes commits a megablock of about that size, and returns its height.
func commitMegabytes(chain *apitest.Chain, megabytes int) uint64 {
	for i := range 8 * megabytes {
		chain.Offer(chain.Sign(uint64(i), chain.Height()+2, format.Leg{App: apitest.Sink, Call: make([]byte, 120<<10)}))
	}
	return uint64(chain.Commit(apitest.Plan{}))
}

// Left to itself, net/http answers these without any handler of ours, and waits
// for the client for ever.
func TestNoRequestStaysOutsideTheGate(t *testing.T) {
	slowtest.SkipIfShort(t)
	_, node := start(t)
	for name, request := range map[string][]string{
		"options":            {http.MethodOptions, "*"},
		"a forbidden header": {http.MethodPost, "/", "connection", "close"},
		"too many headers":   append([]string{http.MethodPost, "/"}, slices.Repeat([]string{"a", ""}, 600)...),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMiser(t, node)
			m.open(request[0], request[1], request[2:]...)
			apitest.Await(t, "the stream is reset", func() bool {
				m.sync(t) // or the connection would be dropped for its silence
				return m.resets.Load() > 0
			})
		})
	}
}

// The wait for a request to reach the gate is short, and must not apply afterwards.
func TestAQuietStreamLivesOn(t *testing.T) {
	slowtest.SkipIfShort(t)
	chain, node := start(t)
	s := openStream(t, chain, node)
	s.send(nil)
	s.until(func() bool { return s.answered == 1 })
	m := newMiser(t, node)
	m.open(http.MethodPost, "/", "connection", "close")
	apitest.Await(t, "a younger stream has timed out", func() bool { return m.resets.Load() > 0 })
	s.send(nil)
	s.until(func() bool { return s.answered == 2 })
}

// Connect refuses these streams before their handler could start to read.
func TestARefusedStreamBuffersNothing(t *testing.T) {
	const connections, megabytes = 32, 3
	_, node := start(t)
	before := liveMiB()
	for range connections {
		m := newMiser(t, node)
		m.open(http.MethodPost, apiv1connect.NodeServiceSubmitStreamProcedure,
			"content-type", "application/connect+proto", "connect-content-encoding", "unheard-of")
		apitest.Await(t, "the refusal has begun", func() bool { return m.headers.Load() > 0 })
		for frame := range slices.Chunk(make([]byte, megabytes<<20), 16<<10) {
			_ = m.WriteData(m.last, false, frame)
		}
		m.sync(t)
	}
	if held := liveMiB() - before; held > connections*megabytes/4 {
		t.Errorf("the node holds %d MiB that it will never read", held)
	}
}

func TestASmallReplyHoldsNoLargeBuffer(t *testing.T) {
	const rounds, megabytes = 48, 4
	chain, node := start(t)
	request := func(height uint64) []byte {
		return must.Get(proto.Marshal(&apiv1.GetMegablockRequest{Height: height, WithTransactions: true}))
	}
	large := request(commitMegabytes(chain, megabytes))
	chain.Offer(chain.Sign(0, 5, format.Leg{App: apitest.Sink, Call: make([]byte, 8<<10)}))
	small := request(uint64(chain.Commit(apitest.Plan{})))

	m, client, before := newMiser(t, node), chain.HTTPClient(), liveMiB()
	for round := range int64(rounds) {
		response := must.Get(client.Do(rawRequest(t.Context(), node, "GetMegablock", "application/proto", bytes.NewReader(large))))
		must.Get(io.Copy(io.Discard, response.Body))
		response.Body.Close()
		m.call(apiv1connect.NodeServiceGetMegablockProcedure, "application/proto", small)
		apitest.Await(t, "the reply has begun", func() bool { return m.headers.Load() > round })
	}
	if held := liveMiB() - before; held > 6*megabytes {
		t.Errorf("the node holds %d MiB for %d replies of 10 KiB", held, rounds)
	}
}

// A megablock is quickly built, from what history holds anyway. Encoding copies it.
func TestMegablocksAreEncodedInTurn(t *testing.T) {
	slowtest.SkipIfShort(t)
	const bursts, calls, turns = 4, 800, 4
	// With few threads, calls would take turns for want of one, and prove nothing.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(64))
	chain, node := start(t)
	node.Server.AwaitResets()
	request := fmt.Appendf(nil, `{"height": %d, "withTransactions": true}`, commitMegabytes(chain, 4))
	mostEncoding := watch(20*time.Millisecond, encodingJSON)
	defer func() {
		if most := mostEncoding(); most == 0 || most > turns {
			t.Errorf("%d replies were seen being encoded at once, and a connection has %d turns", most, turns)
		}
	}()
	peak := peakMiB(func() {
		// Most of a burst is refused after a second, and one alone encodes too little to pass the limit.
		for range bursts {
			m := newMiser(t, node)
			for range calls {
				m.call(apiv1connect.NodeServiceGetMegablockProcedure, "application/json", request)
			}
			m.awaitAnswers(t, calls)
			// A stream that has timed out may still be encoding, and the next burst has a connection of its own.
			apitest.Await(t, "the burst's turns have ended", func() bool { return encodingJSON() == 0 })
		}
	})
	if peak > 5*256/2 { // buffers are larger than their contents, and four are being filled
		t.Errorf("the node took %d MiB, with room for 256 MiB of replies", peak)
	}
}

// The lookups of all calls take turns, so all their replies grow at once.
//
//gate:class quiet
func TestRepliesCountWhileTheyGrow(t *testing.T) {
	slowtest.SkipIfShort(t)
	const connections, calls = 4, 1000
	chain, node := start(t)
	node.Server.AwaitResets()
	for i := range uint64(1024) { // for long paths
		chain.Offer(chain.Sign(i, 5, sink))
	}
	chain.Commit(apitest.Plan{})
	ids := slices.Repeat([]string{chain.Sign(0, 5, sink).ID.String()}, 256)
	request := must.Get(proto.Marshal(&apiv1.GetReceiptsRequest{Ids: ids, Proof: &apiv1.Proof{}}))
	peak := peakMiB(func() {
		var misers []*miser
		for range connections {
			misers = append(misers, newMiser(t, node))
		}
		for range calls {
			for _, m := range misers {
				m.call(apiv1connect.NodeServiceGetReceiptsProcedure, "application/proto", request)
			}
		}
		for _, m := range misers {
			m.awaitAnswers(t, calls)
		}
	})
	if peak > 2*256 {
		t.Errorf("the node took %d MiB, with room for 256 MiB of replies", peak)
	}
}

// A slow node refuses most of a flood, and so stays small even if it counts nothing. This needs no speed.
func TestAReplyCountsEvenIfItIsNeverWritten(t *testing.T) {
	chain, node := start(t)
	tx := chain.Sign(0, 5, sink)
	chain.Offer(tx)
	chain.Commit(apitest.Plan{})
	hoard := node.Server.HoardReplies(t.Context())
	ids := append(slices.Repeat([]string{tx.ID.String()}, 255), "malformed")
	_, err := node.Service.GetReceipts(t.Context(), connect.NewRequest(&apiv1.GetReceiptsRequest{Ids: ids}))
	if err == nil {
		t.Fatal("a malformed ID was accepted")
	}
	if hoard.Err() == nil {
		t.Errorf("the reply took no room before its call ended with: %v", err)
	}
}

package api

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A floodCall is a request that a flood repeats on a connection of HTTP/2.
type floodCall struct {
	method, contentType string
	body                []byte
	ends                bool // else the body stays unfinished
	times               int
}

// send keeps within the first windows of flow control only by chance, and reads nothing.
func (c floodCall) send(conn net.Conn) {
	_, _ = io.WriteString(conn, http2.ClientPreface)
	framer := http2.NewFramer(conn, nil)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1})
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for i := range c.times {
		block.Reset()
		for _, field := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":authority", "node"}, {":path", "/megablock.api.v1.NodeService/" + c.method},
			{"content-type", c.contentType}, {"padding", strings.Repeat("x", 3400)},
		} {
			_ = encoder.WriteField(hpack.HeaderField{Name: field[0], Value: field[1]})
		}
		stream := uint32(2*i + 1)
		if framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true}) != nil {
			return
		}
		_ = framer.WriteData(stream, c.ends, c.body)
	}
}

// Floods of six kinds come together from a thousand addresses, at a validator that every quorum needs.
// The bound on memory is that which docs/design/security.md gives for each kind alone.
//
//gate:class quiet
//gate:cores 8
//gate:run -long
//gate:race never
func TestMixedFloodsFromManyAddressesStayWithinTheStatedMemory(t *testing.T) {
	if !*Long {
		t.Skip("needs -long")
	}
	const mostMiB, addresses, connectionsOfEach = 2355, 1000, 600
	n := NewNetworkOf(t, BuiltIn("ledger", "exchange"), 1, 1, 1)
	d, victim := StartDiary(n), n.Nodes[0]
	var (
		large atomic.Uint64
		tasks sync.WaitGroup
	)
	for range 60 {
		tasks.Go(func() {
			if receipt, err := n.Client.Submit(Patient(t), SignedBy(Alice, client.Leg("ledger", "nothing", format.Bytes(make([]byte, LargeBytes))))); err == nil {
				large.Store(uint64(receipt.Height))
			}
		})
	}
	tasks.Wait()

	encode := func(m proto.Message) []byte { return must.Get(proto.Marshal(m)) }
	begun := append(binary.BigEndian.AppendUint32([]byte{0}, 500<<10), make([]byte, 4000)...)
	floods := []func(net.Conn){
		func(conn net.Conn) {
			fmt.Fprintf(conn, "POST / HTTP/1.1\r\nHost: node\r\nPadding: %s", strings.Repeat("x", 7500))
		},
		floodCall{"Submit", "application/proto", nil, false, 1000}.send,
		floodCall{"SubmitStream", "application/grpc", begun, false, 8}.send,
		floodCall{"GetStatus", "application/proto", nil, true, 1000}.send,
		floodCall{"GetMegablock", "application/proto", encode(&apiv1.GetMegablockRequest{Height: large.Load(), WithTransactions: true}), true, 100}.send,
		floodCall{"StreamMegablocks", "application/grpc", Envelope(0, encode(&apiv1.StreamMegablocksRequest{FromHeight: large.Load(), WithTransactions: true})), true, 16}.send,
	}
	flooding, relent := context.WithTimeout(t.Context(), time.Minute)
	defer relent()
	var connections atomic.Int64
	before, calm := d.Count(), victim.PeakMemory()
	for _, flood := range floods {
		for range connectionsOfEach {
			tasks.Go(func() {
				for wait.Sleep(flooding, rand.N(5*time.Second)) {
					host := rand.N(addresses)
					dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(host/250), byte(1+host%250))}}
					if conn, err := dialer.DialContext(flooding, "tcp", victim.API); err == nil {
						connections.Add(1)
						_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
						flood(conn)
						wait.Sleep(flooding, 10*time.Second)
						conn.Close()
					}
				}
			})
		}
	}
	var longest time.Duration
	for last, seen := time.Now(), before; wait.Sleep(flooding, 20*time.Millisecond); longest = max(longest, time.Since(last)) {
		if victim.PeakMemory() > mostMiB {
			relent() // before it takes the machine's memory
		}
		if count := d.Count(); count > seen {
			last, seen = time.Now(), count
		}
	}
	during := d.Count() - before
	tasks.Wait()
	peak := victim.PeakMemory()
	t.Logf("%d connections took the node from %d to %d MiB; %d payments settled meanwhile, with gaps of up to %v", connections.Load(), calm, peak, during, longest)
	if peak > mostMiB {
		t.Errorf("the node has had %d MiB resident, want at most %d", peak, mostMiB)
	} else if during == 0 {
		t.Error("no payment has settled")
	}
	d.Close(n.Nodes...)
}

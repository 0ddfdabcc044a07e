package hostile

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"math/big"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/mesh"
)

// The kinds of the mesh's frames.
const (
	heartbeatFrame = iota
	messageFrame
	requestFrame
	replyFrame
	failureFrame
	cancelFrame
)

// A meshFrame may be left unfinished, by its last byte.
type meshFrame struct {
	kind, topic uint8
	call        uint32
	body        []byte
	unfinished  bool
}

func (f meshFrame) write(w io.Writer) error {
	header := binary.BigEndian.AppendUint32([]byte{f.kind, f.topic, 0}, f.call)
	header = binary.BigEndian.AppendUint32(header, uint32(len(f.body)))
	if f.unfinished {
		f.body = f.body[:len(f.body)-1]
	}
	head := min(len(f.body), 4<<10)
	if _, err := w.Write(append(header, f.body[:head]...)); err != nil {
		return err
	}
	_, err := w.Write(f.body[head:])
	return err
}

// skipFrame reads a frame, and returns it without its body.
func skipFrame(r io.Reader) (f meshFrame, size int64, err error) {
	var header [11]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return f, 0, err
	}
	size, err = io.CopyN(io.Discard, r, int64(binary.BigEndian.Uint32(header[7:])))
	return meshFrame{kind: header[0], topic: header[1], call: binary.BigEndian.Uint32(header[3:])}, size, err
}

// An intruder has the node key of a validator or of a listed follower. Unlike a vandal it runs
// no node and writes the mesh's frames itself, so it keeps to none of a sender's limits.
type intruder struct {
	*Node
	lane int
	tls  *tls.Config

	*traffic
}

// traffic is what intruders have done together.
type traffic struct {
	connections, sent, received atomic.Int64
	replies                     [256]atomic.Int64 // by topic
}

func newIntruder(v *Node, counts *traffic) *intruder {
	key, err := keyfile.Load(v.Home.NodeKeyFile())
	Check(v.T, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	der := must.Get(x509.CreateCertificate(nil, template, template, key.Public().(ed25519.PublicKey), key))
	config := &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{{Certificate: [][]byte{der}, PrivateKey: key}}} //nolint:gosec // it has nothing to lose
	for _, class := range []mesh.Class{mesh.Votes, mesh.Batches, mesh.Sync} {
		hash := v.Genesis.Hash()
		config.NextProtos = append(config.NextProtos, fmt.Sprintf("megablock/2/%x/%s", hash[:], class))
	}
	return &intruder{Node: v, lane: slices.Index(v.Nodes, v), tls: config, traffic: counts}
}

// A barrage is what an intruder sends on connections of one class. It dials again whenever one ends.
type barrage struct {
	class mesh.Class
	next  func(*intruder) meshFrame
	deaf  bool // it reads nothing
	// connections is how many it has at once, beyond the first, and frames after how many it hangs up, unless that is zero.
	connections, frames int
}

// fire keeps up a barrage until ctx ends.
func (in *intruder) fire(ctx context.Context, victim *Node, b barrage) {
	config := in.tls.Clone()
	config.NextProtos = config.NextProtos[b.class:][:1]
	dialer := tls.Dialer{Config: config, NetDialer: &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 2, 0, byte(in.lane))}}}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for range 1 + b.connections {
		tasks.Go(func() {
			for wait.Sleep(ctx, 10*time.Millisecond) {
				if conn, err := dialer.DialContext(ctx, "tcp", victim.Mesh); err == nil {
					in.connections.Add(1)
					in.pump(ctx, conn.(*tls.Conn), b)
				}
			}
		})
	}
}

func (in *intruder) pump(ctx context.Context, conn *tls.Conn, b barrage) {
	ctx, cancel := context.WithCancel(ctx)
	var reader sync.WaitGroup
	defer reader.Wait()
	defer cancel()
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	if !b.deaf {
		reader.Go(func() {
			defer cancel()
			for {
				f, size, err := skipFrame(conn)
				if err != nil {
					return
				}
				if in.received.Add(size); f.kind == replyFrame {
					in.replies[f.topic].Add(1)
				}
			}
		})
	}
	for call := 1; b.frames == 0 || call <= b.frames; call++ {
		f := b.next(in)
		if f.call = uint32(call); f.kind == cancelFrame {
			f.call--
		}
		if f.write(conn) != nil {
			return
		}
		if in.sent.Add(int64(len(f.body))); f.unfinished {
			wait.Sleep(ctx, 2*time.Second)
			return
		}
	}
}

// host takes the connections that are dialled to a validator, until ctx ends. It passes for up, reads
// no batch, and gives every ask the largest answer.
func (in *intruder) host(ctx context.Context, answer []byte) {
	listener, err := net.Listen("tcp", in.Mesh)
	if err != nil {
		in.T.Error(err)
		return
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { socket.Close() })
		tasks.Go(func() {
			conn := tls.Server(socket, in.tls)
			if conn.Handshake() != nil || !strings.HasSuffix(conn.ConnectionState().NegotiatedProtocol, mesh.Votes.String()) {
				return
			}
			for { // heartbeats come often enough to be echoed
				f, _, err := skipFrame(conn)
				reply := meshFrame{kind: heartbeatFrame}
				if f.kind == requestFrame && f.topic == 0x13 {
					reply = meshFrame{kind: replyFrame, topic: f.topic, call: f.call, body: answer}
				}
				if err != nil || reply.write(conn) != nil {
					return
				}
			}
		})
	}
}

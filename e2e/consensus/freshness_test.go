package consensus

import (
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/api/standing"
	"tidewater.example/megablock/internal/base/codec"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A wiretap carries all of one validator's connections, both those that it dials and
// those that it accepts. It sees only TLS.
type wiretap struct {
	t *testing.T
	// From slowSince on, what goes to the validator takes two seconds for each that passes.
	slowSince atomic.Pointer[time.Time]

	mu      sync.Mutex
	targets map[string]string // by the name of the line; empty if it is cut
	open    []net.Conn
}

func tapLinks(n *Network, victim *Node) *wiretap {
	w := &wiretap{t: n.T, targets: map[string]string{}}
	n.T.Cleanup(func() { w.rewire(nil) })
	inward := w.line("inward", victim.Mesh, true)
	outward := map[string]string{}
	for _, v := range n.Nodes {
		if v != victim {
			outward[v.Name] = w.line(v.Name, v.Mesh, false)
			v.Configure(func(c *config.Config) { c.Mesh.Dial = map[string]string{victim.Name: inward} })
		}
	}
	victim.Configure(func(c *config.Config) { c.Mesh.Dial = outward })
	return w
}

// rewire closes every connection, and leaves only the given lines.
func (w *wiretap) rewire(targets map[string]string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.targets = targets
	for _, conn := range w.open {
		conn.Close()
	}
	w.open = nil
}

func (w *wiretap) line(name, target string, toVictim bool) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Check(w.t, err)
	w.t.Cleanup(func() { listener.Close() })
	w.mu.Lock()
	defer w.mu.Unlock()
	w.targets[name] = target
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			w.mu.Lock()
			if far, err := net.Dial("tcp", w.targets[name]); err != nil {
				near.Close()
			} else {
				w.open = append(w.open, near, far)
				go w.carry(far, near, toVictim)
				go w.carry(near, far, !toVictim)
			}
			w.mu.Unlock()
		}
	}()
	return listener.Addr().String()
}

// carry copies bytes in order, and loses none.
func (w *wiretap) carry(to, from net.Conn, toVictim bool) {
	defer to.Close()
	if !toVictim {
		_, _ = io.Copy(to, from)
		return
	}
	type piece struct {
		bytes []byte
		came  time.Time
	}
	pieces := make(chan piece, 1<<16)
	go func() {
		defer close(pieces)
		for buffer := make([]byte, 64<<10); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			pieces <- piece{append([]byte(nil), buffer[:n]...), time.Now()}
		}
	}()
	for p := range pieces {
		if since := w.slowSince.Load(); since != nil {
			time.Sleep(time.Until(p.came.Add(p.came.Sub(*since))))
		}
		if _, err := to.Write(p.bytes); err != nil {
			return
		}
	}
}

// wantNothingStale settles a payment among the others, waits for three times a node's
// patience, and fails if the victim then answers from before that payment.
func wantNothingStale(n *Network, victim *Node, others ...*Node) {
	t := n.T
	receipt, err := n.Connect(others...).Submit(Patient(t), Tip())
	Check(t, err)
	waited := 3 * standing.Patience(n.Genesis)
	time.Sleep(waited)
	tip := others[0].Status().GetHeight()
	if height, err := victim.ReadPayee("ledger", 0); err == nil && height < receipt.Height {
		t.Errorf("%v after height %d, and with the chain at %d, %s gives height %d as the newest", waited, receipt.Height, tip, victim.Name, height)
	}
	if reply, err := victim.FateOf(receipt.ID); err == nil && reply.Fates[0].State == apiv1.Fate_STATE_UNKNOWN {
		t.Errorf("it calls a transaction unknown that was saved %v ago", waited)
	}
	if status := victim.Status(); status.GetReady() && status.GetHeight() < uint64(receipt.Height) {
		t.Errorf("it is ready, in the phase %s, with a lag of %d by its own word", status.GetPhase(), status.GetLag())
	}
}

// No validator is faulty. The network only delays.
func TestAValidatorBehindAnEverSlowerLinkDoesNotPassForCurrent(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	others, victim := n.Nodes[:3], n.Nodes[3]
	tap := tapLinks(n, victim)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	tap.slowSince.Store(new(time.Now()))
	time.Sleep(4 * standing.Patience(n.Genesis)) // what is sent from now on takes that long
	wantNothingStale(n, victim, others...)
}

// One validator of four is faulty. It goes on voting with two others, and tells the
// fourth, which reaches nobody else, that nothing has been decided.
func TestOneLiarCannotKeepACutOffValidatorCurrent(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	others, liar, victim := n.Nodes[:3], n.Nodes[2], n.Nodes[3]
	tap := tapLinks(n, victim)
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)

	c := mesh.Config{Genesis: n.Genesis.Hash(), Key: liar.Key(liar.Home.NodeKeyFile()), Logger: slog.New(slog.DiscardHandler)}
	for _, v := range n.Genesis.Validators {
		c.Validators = append(c.Validators, mesh.Validator{Key: v.NodeKey[:], Address: "127.0.0.1:1"})
	}
	c.Validators[3].Address = victim.Mesh
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Check(t, err)
	face, err := mesh.New(c)
	Check(t, err)
	newest := mesh.Topic{ID: 0x50, Class: mesh.Votes, MaxBytes: 16, Followers: true}
	face.Serve(newest, func(context.Context, mesh.Peer, []byte) ([]byte, error) { return codec.AppendUint(nil, 0), nil })
	tap.rewire(map[string]string{liar.Name: listener.Addr().String()})
	var running sync.WaitGroup
	running.Go(func() { _ = face.Run(t.Context(), listener) })
	t.Cleanup(running.Wait)

	others[0].AwaitHeight(n.Highest() + 5)
	wantNothingStale(n, victim, others...)
}

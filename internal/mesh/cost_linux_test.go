package mesh_test

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/mesh/meshtest"
)

const costPeers = 32

// BenchmarkMessage reports the CPU that one vote takes at both ends together, on the mesh and on bare TCP, which is its floor.
// The process idles between broadcasts, as a node does, so waking its threads is counted.
func BenchmarkMessage(b *testing.B) {
	for name, connect := range map[string]func(*testing.B, func()) func([]byte){"mesh": connectMeshes, "tcp": connectSockets} {
		b.Run(name, func(b *testing.B) {
			var arriving sync.WaitGroup
			broadcast, vote := connect(b, arriving.Done), make([]byte, 160)
			before := cpuTime()
			for b.Loop() {
				arriving.Add(costPeers)
				broadcast(vote)
				arriving.Wait()
				time.Sleep(2 * time.Millisecond)
			}
			b.ReportMetric(float64((cpuTime()-before).Microseconds())/float64(b.N*costPeers), "cpu-µs/message")
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	must.Do(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// connectMeshes connects one validator to all others, which do not know where each other are.
func connectMeshes(b *testing.B, arrived func()) (broadcast func([]byte)) {
	topic := mesh.Topic{ID: 1, Class: mesh.Votes, MaxBytes: 1 << 10}
	keys, listeners, all := make([]ed25519.PrivateKey, costPeers+1), make([]net.Listener, costPeers+1), make([]mesh.Validator, costPeers+1)
	for i := range all {
		all[i].Key, keys[i], _ = ed25519.GenerateKey(nil)
		listeners[i] = must.Get(net.Listen("tcp", "127.0.0.1:0"))
		all[i].Address = listeners[i].Addr().String()
	}
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	b.Cleanup(func() { cancel(); running.Wait() })
	meshes := make([]*mesh.Mesh, len(all))
	for i := range all {
		known := all
		if i > 0 {
			known = []mesh.Validator{all[0], all[i]}
		}
		meshes[i] = must.Get(mesh.New(mesh.Config{Key: keys[i], Validators: known}))
		meshes[i].Handle(topic, func(mesh.Peer, []byte) { arrived() })
		running.Go(func() { _ = meshes[i].Run(ctx, listeners[i]) })
	}
	for peer := range mesh.Peer(len(all)) {
		meshtest.Await(b, "a link", func() bool { return meshes[0].Up(peer) })
	}
	return func(message []byte) { meshes[0].Broadcast(topic, message) }
}

func connectSockets(b *testing.B, arrived func()) (broadcast func([]byte)) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	sockets := make([]net.Conn, costPeers)
	for i := range sockets {
		sockets[i] = must.Get(net.Dial("tcp", listener.Addr().String()))
		far := must.Get(listener.Accept())
		b.Cleanup(func() { _, _ = sockets[i].Close(), far.Close() })
		go func() {
			for buffer := make([]byte, 1<<10); ; arrived() {
				if _, err := far.Read(buffer); err != nil {
					return
				}
			}
		}()
	}
	return func(message []byte) {
		for _, socket := range sockets {
			must.Get(socket.Write(message))
		}
	}
}

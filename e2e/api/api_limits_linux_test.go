package api

import (
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"tidewater.example/megablock/client"
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// Every application hangs for a while, as when their machine is paused, and senders go on
// with large transactions. One megablock then settles all that has waited.
func TestTheClientCanReadTheMegablockThatEndsAnOutage(t *testing.T) {
	n := NewNetwork(t, 1)
	TakeDisk(t)
	n.SetBlockInterval(2 * time.Second)
	v := n.Nodes[0]
	Start(v)
	AwaitReady(v)
	from, err := n.Client.Sync(Patient(t))
	Check(t, err)
	signalApplications := func(s syscall.Signal) {
		for _, app := range n.Genesis.Applications {
			Check(t, syscall.Kill(AwaitPID(t, v.Home.ApplicationPIDFile(app.Name)), s))
		}
	}
	signalApplications(syscall.SIGSTOP)
	defer signalApplications(syscall.SIGCONT)

	// A queue admits more while it is under 16 MiB, so each takes two lots of 14.
	var last format.ID
	for range 2 {
		for _, app := range n.Genesis.Applications {
			for range 112 {
				tx, err := n.Client.Sign(client.Transaction{Key: Alice, Legs: []format.Leg{client.Leg(app.Name, "nothing")}, Memo: make([]byte, 127<<10)})
				Check(t, err)
				Await(t, "an admission, or a full queue", func() bool {
					_, err := Ask(v.Raw.Submit, &apiv1.SubmitRequest{Transaction: tx.Bytes})
					if err == nil {
						last = tx.ID
					}
					return err == nil || strings.Contains(err.Error(), app.Name+" is too far behind") // A node that has just started calls that OVERLOADED.
				})
			}
		}
	}
	Await(t, "all to be ordered", func() bool {
		reply, _ := v.FateOf(last)
		return len(reply.GetFates()) > 0 && reply.Fates[0].State == apiv1.Fate_STATE_PENDING
	})
	v.AwaitHeight(format.Height(v.Status().GetHeight()) + 1)
	signalApplications(syscall.SIGCONT)
	Await(t, "the queues to empty", func() bool {
		waiting := uint64(0)
		for _, app := range v.Status().GetApplications() {
			waiting += app.Backlog
		}
		return waiting == 0
	})

	tip := format.Height(v.Status().GetHeight())
	for height := from; height <= tip; height++ {
		bare, err := n.Client.Megablock(Patient(t), false, client.ReadOptions{Height: height})
		Check(t, err)
		count := 0
		for _, singles := range bare.Singles {
			count += len(singles)
		}
		if count == 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		options := client.ReadOptions{Height: height, Route: client.Route{Retry: client.Retry{After: time.Minute, Tries: 1}}}
		_, err = n.Client.Megablock(ctx, true, options)
		t.Logf("height %d settled %d MiB, and the node has had %d MiB resident", height, count*127>>10, v.PeakMemory())
		if err != nil {
			t.Fatalf("height %d cannot be read: %v", height, err)
		}
	}
}

// 4,096 is the hard limit that Linux gives a process unless its parent has raised it.
func TestIdleConnectionsCannotTakeANodesLastFileDescriptor(t *testing.T) {
	n := NewNetwork(t, 1)
	v, b := n.Nodes[0], &Books{Network: n}
	v.StartWithFileLimit(4096)
	Await(t, "the node to be ready, or to refuse so low a limit", func() bool { return v.Process.Ended() || v.Status().GetReady() })
	if v.Process.Ended() {
		return
	}
	b.Pay(n.Client)
	for range 4200 {
		conn, err := net.Dial("tcp", v.API)
		if err != nil {
			break
		}
		defer conn.Close()
		const emptySettings = "\x00\x00\x00\x04\x00\x00\x00\x00\x00"
		_, _ = conn.Write([]byte(http2.ClientPreface + emptySettings))
	}
	// The payers keep the connection that they had. They send more than a file of the batch log holds.
	var payers sync.WaitGroup
	for range 32 {
		payers.Go(func() {
			for range 80 {
				if v.Process.Ended() {
					return
				}
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
				_, _ = n.Client.Submit(ctx, client.Transaction{Key: Alice, Legs: Tip().Legs, Memo: make([]byte, 127<<10)})
				cancel()
			}
		})
	}
	payers.Wait()
	if v.Process.Ended() {
		t.Fatalf("the node has ended: %v", v.Process.Err)
	}
}

func TestStrangersAtEveryPortLeaveHalfOfTheFileDescriptors(t *testing.T) {
	const limit = 1024
	n := NewNetworkOf(t, BuiltIn("ledger"), 1)
	v := n.Nodes[0]
	v.StartWithFileLimit(limit)
	AwaitReady(v)
	open := func() int {
		files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", AwaitPID(t, v.Process.PIDFile)))
		Check(t, err)
		return len(files)
	}
	before := open()
	for _, address := range []string{v.Admin, v.Mesh, v.API} {
		connections := limit
		if address == v.Admin {
			connections = limit / 8 // what it does not accept must fit the kernel's queue
		}
		for range connections {
			conn, err := net.Dial("tcp", address)
			Check(t, err)
			defer conn.Close()
		}
		v.AwaitHeight(format.Height(v.Status().GetHeight()) + 2)
		if taken := open() - before; taken > limit/2 {
			t.Fatalf("strangers at %s hold %d descriptors of %d", address, taken, limit)
		}
	}
}

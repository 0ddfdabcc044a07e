package protocol

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"tidewater.example/megablock/internal/base/must"
)

type connector func(testing.TB, Application) *Client

func eachWay(t *testing.T, test func(*testing.T, connector)) {
	t.Run("gRPC", func(t *testing.T) { test(t, connect) })
	t.Run("direct", func(t *testing.T) { test(t, connectDirectly) })
}

// withInfo answers Info, whatever else its application does.
type withInfo struct{ Application }

func (withInfo) Info(ctx context.Context) (Info, error) { return echo{}.Info(ctx) }

func connectDirectly(t testing.TB, app Application) *Client {
	client := connect(t, withInfo{app})
	must.Get(client.Info(t.Context()))
	pool := client.direct.Load()
	conn, ok := pool.take(t.Context())
	if !ok {
		t.Fatal("no direct connection after Info")
	}
	pool.idle <- conn
	return client
}

// hanging returns an application whose executions last until they are cancelled.
func hanging(began, ended *sync.WaitGroup) echo {
	return echo{execute: func(ctx context.Context) ExecuteResponse {
		began.Done()
		<-ctx.Done()
		ended.Done()
		return ExecuteResponse{}
	}}
}

func TestCallsThatHangHoldUpNoOtherAndCanBeCancelled(t *testing.T) {
	var began, ended, calling sync.WaitGroup
	client := connectDirectly(t, hanging(&began, &ended))
	ctx, cancel := context.WithCancel(t.Context())
	for range 2 * maxDirect {
		began.Add(1)
		ended.Add(1)
		calling.Go(func() {
			if _, err := client.Execute(ctx, singles(1)); !errors.Is(err, context.Canceled) {
				t.Errorf("a cancelled call returns %v", err)
			}
		})
		began.Wait()
	}
	pool := client.direct.Load()
	if left := pool.unused.Load(); left != 0 {
		t.Errorf("%d direct connections were not used", left)
	}
	must.Get(client.Seal(t.Context(), 1))
	cancel()
	calling.Wait()
	ended.Wait()
	if must.Get(client.Seal(t.Context(), 1)); len(pool.idle) != 1 || pool.unused.Load() != maxDirect-1 {
		t.Errorf("afterwards %d connections are idle, and %d unused", len(pool.idle), pool.unused.Load())
	}
}

// That is how a stalled process is given up: gRPC's pings end its connection.
func TestADirectCallEndsWithTheConnectionBesideIt(t *testing.T) {
	var began, ended sync.WaitGroup
	began.Add(1)
	ended.Add(1)
	client := connectDirectly(t, hanging(&began, &ended))
	go func() { began.Wait(); client.conn.Close() }()
	if _, err := client.Execute(t.Context(), singles(1)); !errors.Is(err, ErrUnavailable) {
		t.Errorf("the call returns %v", err)
	}
	ended.Wait()
}

type scriptedConn struct {
	state connectivity.State
	next  chan connectivity.State
}

func (c *scriptedConn) WaitForStateChange(_ context.Context, from connectivity.State) bool {
	if c.state == from {
		c.state = <-c.next
	}
	return true
}

func TestAPoolOutlastsALateReportThatTheConnectionIsReady(t *testing.T) {
	for _, before := range []connectivity.State{connectivity.Connecting, connectivity.TransientFailure} {
		synctest.Test(t, func(t *testing.T) {
			next := make(chan connectivity.State)
			pool := newDirectPool("", &scriptedConn{before, next})
			for _, state := range []connectivity.State{connectivity.Ready, connectivity.Idle} {
				if synctest.Wait(); pool.ended() {
					t.Fatalf("begun in the state %v, it has ended before %v", before, state)
				}
				next <- state
			}
			<-pool.alive.Done()
		})
	}
}

func TestADirectReplyHasItsMethodsLimit(t *testing.T) {
	client := connectDirectly(t, echo{execute: func(context.Context) ExecuteResponse {
		return ExecuteResponse{Results: []Result{{Reason: strings.Repeat("x", maxBriefBytes)}}}
	}, err: errors.New(strings.Repeat("x", maxHeaderBytes+1))})
	for _, err := range []error{errorOf(client.Execute(t.Context(), ExecuteRequest{})), errorOf(client.Seal(t.Context(), 1))} {
		if err == nil || !strings.Contains(err.Error(), "larger than max") {
			t.Errorf("got %.100v", err)
		}
	}
}

func TestCallsGoByGRPCThroughAProxyThatPassesTheOfferOn(t *testing.T) {
	socket, s := newSocket(t), server{echo{}}
	listener, proxy := must.Get(Listen(t.Context(), socket)), grpc.NewServer()
	proxy.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, Methods: []grpc.MethodDesc{method("Info", s.info), method("Seal", s.seal)}}, nil)
	go func() { _ = proxy.Serve(listener) }()
	defer proxy.Stop()
	client := dial(t, socket)
	must.Get(client.Info(t.Context()))
	if must.Get(client.Seal(t.Context(), 1)); !client.direct.Load().refused.Load() {
		t.Error("each call would dial again")
	}
}

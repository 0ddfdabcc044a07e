package protocol

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/must"
)

// A spinner's executions keep their processors until it is asked for a root. They give up before any timer of gRPC is due.
type spinner struct {
	echo
	asked atomic.Bool
}

func (s *spinner) Execute(ctx context.Context, request ExecuteRequest) (ExecuteResponse, error) {
	for began := time.Now(); !s.asked.Load(); {
		if time.Since(began) > pingAfter*2/3 {
			return ExecuteResponse{}, context.DeadlineExceeded
		}
	}
	return s.echo.Execute(ctx, request)
}

func (s *spinner) Seal(ctx context.Context, version Version) (format.Hash, error) {
	s.asked.Store(true)
	return s.echo.Seal(ctx, version)
}

// Small calls do not wake the runtime's monitor, so the server runs in a process in which nothing else does.
func TestAServerWhoseProcessorsAllSpinStillAnswers(t *testing.T) {
	const variable = "MEGABLOCK_TEST_SPINNER"
	if address := os.Getenv(variable); address != "" {
		_ = Serve(t.Context(), must.Get(Listen(t.Context(), Endpoint{Address: address})), new(spinner))
		return
	}
	dir := must.Get(os.MkdirTemp("", "spin")) // A socket's path must be short.
	defer os.RemoveAll(dir)
	address := "unix:" + filepath.Join(dir, "socket")
	server := exec.CommandContext(t.Context(), must.Get(os.Executable()), "-test.run", t.Name(), "-test.timeout", "1m")
	server.Env = append(os.Environ(), variable+"="+address, fmt.Sprint("GOMAXPROCS=", quietProcs))
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })
	client := must.Get(Dial(Endpoint{Address: address}))
	defer client.Close()
	var conns []pooledConn
	for began := time.Now(); len(conns) <= quietProcs; time.Sleep(10 * time.Millisecond) {
		if _, err := client.Info(t.Context()); time.Since(began) > time.Minute {
			t.Fatal("no direct connections:", err)
		}
		if conn, ok := client.direct.Load().take(t.Context()); ok {
			conns = append(conns, conn)
		}
	}
	for _, conn := range conns {
		client.direct.Load().idle <- conn
	}

	var calling sync.WaitGroup
	time.Sleep(100 * time.Millisecond) // for the monitor to fall asleep
	for range quietProcs {
		calling.Go(func() {
			if _, err := client.Execute(t.Context(), singles(1)); err != nil {
				t.Error("the root was not asked for while this ran:", err)
			}
		})
	}
	time.Sleep(50 * time.Millisecond)
	must.Get(client.Seal(t.Context(), 1))
	calling.Wait()
}

package clients

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/keyfile"
	"tidewater.example/megablock/internal/node/config"
)

func TestAnErrorWithANullDetailDoesNotCrashTheCommand(t *testing.T) {
	n := NewNetwork(t, 1)
	liar := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusServiceUnavailable)
		_, _ = io.WriteString(w, `{"details":[null]}`)
	}))
	liar.Config.Protocols = new(http.Protocols)
	liar.Config.Protocols.SetUnencryptedHTTP2(true)
	liar.Start()
	defer liar.Close()
	if _, stderr, err := Try(t, "roots", "--home", string(n.Nodes[0].Home), "--node", liar.URL, "--timeout", "1s"); Crash.MatchString(stderr) {
		t.Fatalf("the command crashed: %v\n%.600s", err, stderr)
	}
}

// One validator of four answers "101 Switching Protocols", and then says nothing.
func TestOneValidatorCannotHangTheStatusCommand(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	liar, err := net.Listen("tcp", n.Nodes[3].API)
	Check(t, err)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer liar.Close()
	tasks.Go(func() {
		for {
			conn, err := liar.Accept()
			if err != nil {
				return
			}
			tasks.Go(func() {
				defer conn.Close()
				if _, err := http.ReadRequest(bufio.NewReader(conn)); err == nil {
					fmt.Fprint(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: x\r\nContent-Type: application/json\r\n\r\n")
					_, _ = io.Copy(io.Discard, conn)
				}
			})
		}
	})
	n.Client.Close()
	Start(n.Nodes[:3]...)
	AwaitReady(n.Nodes[:3]...)

	home := t.TempDir() // a client's, from which the command asks every validator
	Check(t, n.Genesis.Save(config.Home(home).GenesisFile()))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	output, err := exec.CommandContext(ctx, Megablock(), "status", "--home", home, "--timeout", "2s").CombinedOutput()
	if ctx.Err() != nil {
		t.Fatalf("with --timeout 2s, the command had to be killed after 30 s. It printed %q", output)
	}
	if err != nil || !strings.Contains(string(output), "validator0") {
		t.Fatalf("%v\n%s", err, output)
	}
}

// One validator of four answers each call with a frame that overflows the stream's window.
func TestOneValidatorCannotHangEveryPayment(t *testing.T) {
	n := NewNetwork(t, 1, 1, 1, 1)
	n.Client.Close()
	liar, err := net.Listen("tcp", n.Nodes[3].API)
	Check(t, err)
	apitest.OverflowWindows(t, liar)
	Start(n.Nodes[:3]...)
	AwaitReady(n.Nodes[:3]...)

	home := config.Home(t.TempDir()) // a client's, from which the command asks every validator
	Check(t, n.Genesis.Save(home.GenesisFile()))
	Check(t, keyfile.Save(home.AccountKeyFile("alice"), Alice))
	ctx, cancel := context.WithTimeout(t.Context(), 40*time.Second)
	defer cancel()
	output, err := exec.CommandContext(ctx, Megablock(), "tx", "--home", string(home), "--timeout", "20s", "--from", "alice", "ledger", "burn", "USD", "1").CombinedOutput()
	if ctx.Err() != nil {
		t.Fatalf("with --timeout 20s, the command had to be killed after 40 s. It printed:\n%s", output)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

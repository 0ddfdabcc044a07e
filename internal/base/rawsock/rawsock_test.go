package rawsock

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"tidewater.example/megablock/internal/base/must"
)

func connect(t *testing.T) (near, far net.Conn) {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	near = Wrap(must.Get(net.Dial("tcp", listener.Addr().String())))
	far = Wrap(must.Get(listener.Accept()))
	t.Cleanup(func() { _, _ = near.Close(), far.Close() })
	return near, far
}

func TestAWriteBeyondTheSocketsBuffersArrivesWhole(t *testing.T) {
	near, far := connect(t)
	sent := make([]byte, 16<<20)
	rand.Read(sent)
	go func() {
		if n, err := near.Write(sent); n != len(sent) || err != nil {
			t.Errorf("it wrote %d bytes: %v", n, err)
		}
		_ = near.Close()
	}()
	if got, err := io.ReadAll(far); err != nil || !bytes.Equal(got, sent) {
		t.Errorf("it read %d bytes: %v", len(got), err)
	}
}

func TestADeadlineEndsAWriteThatNobodyReads(t *testing.T) {
	near, _ := connect(t)
	must.Do(near.SetWriteDeadline(time.Now().Add(10 * time.Millisecond)))
	if n, err := near.Write(make([]byte, 64<<20)); n == 64<<20 || !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("it wrote %d bytes: %v", n, err)
	}
}

func TestClosingEndsAReadAndFailsThePeersWrites(t *testing.T) {
	near, far := connect(t)
	time.AfterFunc(time.Millisecond, func() { _ = near.Close() })
	if _, err := near.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("the read ended with %v", err)
	}
	if _, err := far.Write(make([]byte, 64<<20)); err == nil {
		t.Error("a write to a closed connection has succeeded")
	}
}

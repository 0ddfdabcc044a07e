package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/internal/base/must"
)

func TestFalseCertificatesShareTheirSearchForLinks(t *testing.T) {
	d := newDynasty()
	d.amend(100, 1)
	strange := d.certify(d.manifest(300, nil))
	synctest.Test(t, func(t *testing.T) {
		v, began := NewVerifier(d.Genesis()), time.Now()
		turn := make(chan struct{}, 1) // A client makes one search at a time.
		v.lacking = func() bool { turn <- struct{}{}; time.Sleep(linkPatience); <-turn; return true }
		var reads sync.WaitGroup
		for range 400 {
			reads.Go(func() { _, _ = v.Certificate(300, strange) })
		}
		reads.Wait()
		if took := time.Since(began); took > 2*linkPatience {
			t.Errorf("the last read ends after %v", took)
		}
	})
}

func TestANodeThatDiesAmidItsLinksIsNotCalledALiar(t *testing.T) {
	t.Parallel()
	d := newDynasty()
	d.amend(100, 1)
	dying := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", r.Header.Get("Content-Type"))
		_, _ = io.WriteString(w, "\x00")
		_ = http.NewResponseController(w).Flush()
		panic(http.ErrAbortHandler)
	}))
	dying.Config.Protocols = new(http.Protocols)
	dying.Config.Protocols.SetUnencryptedHTTP2(true)
	dying.Start()
	defer dying.Close()
	client := must.Get(New(Config{Genesis: d.Genesis(), Dir: t.TempDir(), Endpoints: []Endpoint{{URL: dying.URL}}}))
	defer client.Close()
	if _, err := client.verifier.Certificate(300, d.certify(d.manifest(300, nil))); err == nil || errors.Is(err, ErrUnverifiable) {
		t.Errorf("a true certificate: %v", err)
	}
}

package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestFalseCertificatesShareTheirSearchForLinks(t *testing.T) {
	d := newDynasty()
	d.amend(100, 1)
	strange := d.certify(d.manifest(300, nil))
	synctest.Test(t, func(t *testing.T) {
		v, began := NewVerifier(d.Genesis()), time.Now()
		turn := make(chan struct{}, 1) // A client makes one search at a time.
		v.lacking = func() { turn <- struct{}{}; time.Sleep(linkPatience); <-turn }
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

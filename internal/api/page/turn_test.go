package page

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodOfViewsGetsAQuarterOfOneCore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work = 100 * time.Millisecond
		var views atomic.Int64
		handler := answer(&page{Config: Config{IsFetching: func(error) bool { return false }}, turn: make(chan struct{}, 1)}, func(*http.Request) (int64, error) {
			time.Sleep(work)
			return views.Add(1), nil
		})
		began := time.Now()
		var flood sync.WaitGroup
		for range 1000 {
			flood.Go(func() { handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)) })
		}
		flood.Wait()
		took, busy := time.Since(began), time.Duration(views.Load())*work
		if busy == 0 || busy > took/4+work || took > maxTurnWait+work {
			t.Errorf("it worked for %v, and the last request ended after %v", busy, took)
		}
	})
}

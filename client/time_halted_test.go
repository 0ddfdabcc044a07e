package client_test

import (
	"errors"
	"testing"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
)

func TestAPastTimeIsFoundWhileTheChainStandsStill(t *testing.T) {
	t.Parallel()
	n := newNetwork(t, 1)
	for range 5 {
		n.Commit(apitest.Plan{})
	}
	c := openOnce(t, n.Chain, n.nodes[0].URL)
	must.Get(c.Sync(t.Context()))
	moment := time.UnixMilli(must.Get(n.History.Certificate(3)).Manifest.Time)
	n.nodes[0].Set(apitest.Health{Doubt: errors.New("no quorum is heard")})
	if height, err := c.HeightAt(t.Context(), moment, client.ReadOptions{}); height != 3 {
		t.Errorf("got height %d, %v", height, err)
	}
}

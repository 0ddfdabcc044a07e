package links

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/durable"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/consensus/certificate"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/mesh"
)

const configBytes = 2 << 20

// storeWithLink returns a store whose only link is large.
func storeWithLink() *Store {
	g := &genesis.Genesis{
		Network: "links", Time: time.UnixMilli(0), Validators: certificatetest.Validators(1), Window: 100,
		Applications: []genesis.Application{{Name: "a", Config: []byte(`"` + strings.Repeat("a", configBytes) + `"`)}},
	}
	g.BlockInterval.Duration = time.Second
	charter := g.Charter()
	charter.Format, charter.Previous, charter.Start = 2, g.Hash(), 1+genesis.FirstNotice
	m := &format.Manifest{Height: 1, Apps: make([]format.SubBlock, 1)}
	m.Node.Root = format.NodeRoot(format.Hash{1}, charter.Hash())
	m.Root = m.CombinedRoot()
	link := format.Link{Certificate: certificatetest.SignFor(g.Roster(), certificatetest.Key, g, m, 1, 0), Head: format.Hash{1}, Charter: charter.Encode()}.Encode()
	s := must.Get(Open(vfs.NewMem(), "links", g))
	must.Do(s.Add(link, must.Get(certificate.VerifyLink(s.book, link))))
	return s
}

// A line carries the replies of a store, a packet of each in turn.
type line struct {
	mesh.Network
	answer  func(context.Context, mesh.Peer, []byte) ([]byte, error)
	rate    int // bytes a second
	mu      sync.Mutex
	free    time.Time
	carried int
}

func (l *line) Serve(_ mesh.Topic, answer func(context.Context, mesh.Peer, []byte) ([]byte, error)) {
	l.answer = answer
}

func (l *line) call(ctx context.Context, _ mesh.Topic, request []byte) ([]byte, error) {
	const packet = 16 << 10
	reply, err := l.answer(ctx, 0, request)
	for sent := 0; sent < len(reply); sent += packet {
		l.mu.Lock()
		l.free = time.Now().Add(max(0, time.Until(l.free)) + packet*time.Second/time.Duration(l.rate))
		l.carried += packet
		took := time.Until(l.free)
		l.mu.Unlock()
		if !wait.Sleep(ctx, took) {
			return nil, ctx.Err()
		}
	}
	return reply, err
}

func lineTo(s *Store, rate int) *line {
	l := &line{rate: rate}
	s.Serve(l, func() []byte { return nil })
	return l
}

// follows reports whether a store comes to have its first link within two minutes.
func follows(s *Store, height func() format.Height, sources ...Source) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	running.Go(func() {
		must.Do(Follower{Store: s, Height: height, Patience: time.Second, Sources: func() []Source { return sources }}.Run(ctx))
	})
	for s.lacks(0) {
		if !wait.Sleep(ctx, glance) {
			return false
		}
	}
	_, err := s.Link(0)
	return err == nil
}

func stuck() format.Height { return 0 }

func TestALargeLinkCrossesAThinLine(t *testing.T) {
	for rate, copies := range map[int]int{configBytes / 6: 2, configBytes / 25: 3} {
		synctest.Test(t, func(t *testing.T) {
			peer := storeWithLink()
			l := lineTo(peer, rate)
			if has := follows(must.Get(Open(vfs.NewMem(), "links", peer.book.Genesis())), stuck, l.call); !has || l.carried > copies*configBytes {
				t.Errorf("at %d bytes a second it has the link: %t, after %d bytes", rate, has, l.carried)
			}
		})
	}
}

func TestALinkThatIsDamagedWhileItsNodeRunsIsFetchedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, height := storeWithLink(), format.Height(0)
		must.Do(durable.ReplaceFile(s.fs, s.path(0), []byte("junk")))
		if _, err := s.Link(0); err == nil {
			t.Fatal("the damage is not noticed")
		}
		if !follows(s, func() format.Height { height++; return height }, lineTo(storeWithLink(), configBytes).call) {
			t.Error("it stays damaged")
		}
	})
}

func TestPeersThatDawdleDoNotKeepALinkAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peer := storeWithLink()
		sources := append(slices.Repeat([]Source{lineTo(peer, 5<<10).call}, 5), lineTo(peer, configBytes).call)
		if !follows(must.Get(Open(vfs.NewMem(), "links", peer.book.Genesis())), stuck, sources...) {
			t.Error("the link has not come")
		}
	})
}

// Any client or peer may ask for a link, and a sync each time would hold up those of the votes.
func TestReadingALinkChangesNothingOnTheDisk(t *testing.T) {
	s := storeWithLink()
	s.fs = errorfs.Wrap(s.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
			t.Errorf("it makes operation %v on %s", op.Kind, op.Path)
		}
		return nil
	}))
	if link := must.Get(s.Link(0)); len(link) < configBytes {
		t.Errorf("the link has %d bytes", len(link))
	}
}

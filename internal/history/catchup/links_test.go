package catchup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/certificate/certificatetest"
	"tidewater.example/megablock/internal/history"
	"tidewater.example/megablock/internal/history/historytest"
	"tidewater.example/megablock/internal/lane/batchlog"
	"tidewater.example/megablock/internal/mesh"
	"tidewater.example/megablock/internal/rules/order"
)

// A linkGiver answers every call with one link, after the asker has got that by another way.
type linkGiver struct {
	crowdMember
	link      []byte
	meanwhile func()
}

func (g linkGiver) Call(context.Context, mesh.Peer, mesh.Topic, []byte) ([]byte, error) {
	g.meanwhile()
	return page{payload: append([]byte(nil), g.link...)}.encode(), nil
}

func TestALinkThatHasComeMeanwhileIsNoForgery(t *testing.T) {
	g := historytest.Genesis(1, 1, window)
	vote := format.Draft{Genesis: g.Hash(), Expiry: 2, Legs: []format.Leg{order.AdoptLeg(format.Address{1}, nil)}}
	h := historytest.NewChain(g).Next([]*format.Tx{must.Get(vote.Sign(certificatetest.Key(0)))})
	record, charter := h.Record, h.Record.Announced()
	head, _ := record.Hashes()
	link := format.Link{Certificate: h.Certificate, Head: head, Charter: charter.Encode()}.Encode()
	log := must.Get(batchlog.Open("log", batchlog.Options{FS: vfs.NewMem()}))
	defer log.Close()
	behind := must.Get(history.Open(history.Config{Genesis: g, Dir: "history", FS: vfs.NewMem(), Log: log}))
	defer behind.Close()
	synctest.Test(t, func(t *testing.T) {
		f := &fetcher{history: behind, peers: peersOn(t, linkGiver{link: link, meanwhile: func() { must.Do(behind.AddLink(link, charter)) }})}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := f.links(ctx, record); err != nil || len(f.peers.record.List()) > 0 {
			t.Errorf("it ends with %v, and blames %v", err, f.peers.record.List())
		}
	})
}

func TestNoLinkAfterTheLastIsAskedFor(t *testing.T) {
	g := historytest.Genesis(1, 1, window)
	log := must.Get(batchlog.Open("log", batchlog.Options{FS: vfs.NewMem()}))
	defer log.Close()
	behind := must.Get(history.Open(history.Config{Genesis: g, Dir: "history", FS: vfs.NewMem(), Log: log}))
	defer behind.Close()
	last := g.Charter()
	last.Previous, last.Start = g.Hash(), 3
	synctest.Test(t, func(t *testing.T) {
		f := &fetcher{history: behind, peers: peersOn(t, linkGiver{link: []byte("the last"), meanwhile: func() {}})}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err := f.linksWhile(ctx, 1, func(book *genesis.Book) bool {
			defer func() { must.Do(behind.AddLink([]byte("the last"), last)) }() // by another way, just after the test
			return len(book.Charters()) == 0
		})
		if err != nil {
			t.Error(err)
		}
	})
}

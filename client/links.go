package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// A search for links asks one more endpoint after each failure or linkHedge. It ends after linkPatience, unless a reply is flowing.
	linkHedge, linkPatience = 150 * time.Millisecond, 3 * time.Second
	// A link can have tens of megabytes. A reply flows while it brings flowBytes in each linkPatience.
	flowBytes = 64 << 10
	// headStart is how long a flowing reply has the line to itself. It doubles with each of the first few that flow at once, so
	// that a liar who trickles costs one wait, and a slow line is shared among few.
	headStart = 8 * time.Second
)

// A download is a call for links.
type download struct {
	endpoint      int
	bytes         int
	began, flowed time.Time
}

func (d *download) flowing(now time.Time) bool { return now.Sub(d.flowed) < linkPatience }

// downloads are those under way. They never read the clock.
type downloads struct {
	mu   sync.Mutex // also guards each download
	open []*download
}

// busy reports whether a call to an endpoint, or to none, should wait for a reply that is flowing.
func (ds *downloads) busy(endpoint int, now time.Time) bool {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	flowing := slices.DeleteFunc(slices.Clone(ds.open), func(d *download) bool { return !d.flowing(now) })
	return slices.ContainsFunc(flowing, func(d *download) bool {
		return d.endpoint == endpoint || now.Sub(d.began) < doubled(headStart, min(len(flowing), 4))
	})
}

func (ds *downloads) begin(endpoint int, now time.Time) *download {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.open = append(ds.open, &download{endpoint: endpoint, began: now})
	return ds.open[len(ds.open)-1]
}

// count notes bytes of a reply.
func (ds *downloads) count(d *download, bytes int, now time.Time) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if d.bytes += bytes; d.bytes >= flowBytes {
		d.bytes, d.flowed = 0, now
	}
}

func (ds *downloads) flows(d *download, now time.Time) bool {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return d.flowing(now)
}

func (ds *downloads) end(d *download) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	ds.open = slices.DeleteFunc(ds.open, func(other *download) bool { return other == d })
}

// errSupplied ends the wait for a reply that is flowing, since what was missing may have come.
var errSupplied = errors.New("another call has brought a link")

// getLinks asks an endpoint for the links that the client lacks, and verifies and keeps them. A reply that
// is flowing when ctx ends goes on, for whoever asks next, and its endpoint is not at fault.
func (c *Client) getLinks(ctx context.Context, l *link, least format.Height) (*apiv1.GetLinksResponse, error) {
	for had := len(c.verifier.Charters()); c.downloads.busy(l.index, time.Now()); {
		if !wait.Sleep(ctx, grain) {
			return nil, ErrQueued
		}
		if len(c.verifier.Charters()) > had {
			return nil, errSupplied
		}
	}
	d, done := c.downloads.begin(l.index, time.Now()), make(chan reply[*apiv1.GetLinksResponse], 1)
	calling, cancel := context.WithCancel(context.WithValue(c.life, meterKey{}, func(bytes int) { c.downloads.count(d, bytes, time.Now()) }))
	go func() {
		defer cancel()
		response, err := c.takeLinks(calling, l, least)
		c.downloads.end(d)
		done <- reply[*apiv1.GetLinksResponse]{l.index, response, err}
	}()
	select {
	case r := <-done:
		return r.result, r.err
	case <-ctx.Done():
	}
	go func() {
		defer cancel()
		for c.downloads.flows(d, time.Now()) && wait.Sleep(calling, linkHedge) {
			continue
		}
	}()
	if c.downloads.flows(d, time.Now()) {
		return nil, ErrQueued
	}
	return nil, ErrSilent
}

func (c *Client) takeLinks(ctx context.Context, l *link, least format.Height) (*apiv1.GetLinksResponse, error) {
	first := len(c.verifier.Charters())
	response, err := l.bulk.GetLinks(ctx, connect.NewRequest(&apiv1.GetLinksRequest{First: uint32(first), MinHeight: uint64(least)}))
	if err != nil {
		return nil, err
	}
	if err = c.verifier.Links(first, response.Msg.GetLinks()...); len(c.verifier.Charters()) == first {
		if _, newest, ok := provenCharter(response.Msg); err != nil || ok && c.verifier.book.Find(newest) == nil {
			l.differs.Store(true)
		}
		c.reconsider(ctx, l, response.Msg)
	}
	return response.Msg, err
}

// fetchLinks asks until some endpoint has supplied a link. One that has none is not at fault. It reports whether any has answered.
func (c *Client) fetchLinks(ctx context.Context) (heard bool) {
	newest := c.verifier.book.Newest()
	select {
	case c.searching <- struct{}{}:
		defer func() { <-c.searching }()
	case <-ctx.Done():
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	links, began := c.links(), time.Now()
	order, done, open := c.chance.Perm(len(links)), make(chan error, len(links)), 0
	for c.verifier.book.Newest() == newest && len(order)+open > 0 && ctx.Err() == nil {
		busy := c.downloads.busy(none, time.Now())
		switch {
		case busy:
		case time.Since(began) > linkPatience:
			return heard
		case len(order) > 0:
			l := links[order[0]]
			order, open = order[1:], open+1
			go func() {
				_, err := c.getLinks(ctx, l, 0) // It keeps those before a false one.
				done <- err
			}()
		}
		select {
		case err := <-done:
			open, heard = open-1, heard || err == nil || errors.Is(err, ErrUnverifiable)
		case <-time.After(linkHedge):
			if busy { // That time is not the other endpoints'.
				began = began.Add(linkHedge)
			}
		}
	}
	return heard
}

// meterKey gives a call's context a function that hears how many bytes of the reply have just come.
type meterKey struct{}

// A meter is the transport that calls it.
type meter struct{ http.RoundTripper }

func (m meter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := m.RoundTripper.RoundTrip(request)
	if count, ok := request.Context().Value(meterKey{}).(func(int)); ok && err == nil {
		response.Body = meteredBody{response.Body, count}
	}
	return response, err
}

type meteredBody struct {
	io.ReadCloser
	count func(int)
}

func (b meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.count(n)
	return n, err
}

package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/internal/api/apicodec"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/base/wait"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const lineRate, linePiece = 1 << 20, 16 << 10

// A slowLine brings one reply to every call. All of them share lineRate bytes a second.
type slowLine struct {
	reply         []byte
	readers, sent atomic.Int64
}

type lineBody struct {
	io.Reader
	line *slowLine
	ctx  context.Context
}

func (l *slowLine) RoundTrip(r *http.Request) (*http.Response, error) {
	var body io.Reader = bytes.NewReader(l.reply)
	if strings.HasPrefix(r.URL.Host, "liar") {
		body = trickle{}
	}
	header := http.Header{"Content-Type": {r.Header.Get("Content-Type")}}
	trailer := http.Header{"Grpc-Status": {"0"}}
	return &http.Response{StatusCode: http.StatusOK, ProtoMajor: 2, Header: header, Trailer: trailer, ContentLength: -1, Body: io.NopCloser(lineBody{body, l, r.Context()})}, nil
}

func (b lineBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p[:min(len(p), linePiece)])
	b.line.sent.Add(int64(n))
	defer b.line.readers.Add(-1)
	if !wait.Sleep(b.ctx, time.Duration(b.line.readers.Add(1)*int64(n))*time.Second/lineRate) {
		return 0, b.ctx.Err()
	}
	return n, err
}

// A trickle never ends, and just flows.
type trickle struct{}

func (trickle) Read(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Second / flowBytes)
	return len(p), nil
}

// The reply takes six seconds, which is twice a call's time.
func TestALargeLinkArrivesOnceOverASlowLine(t *testing.T) {
	s := newSuccession(t)
	s.genesis.BlockInterval.Duration = time.Hour
	link := s.relink()
	hash := s.charter.Hash()
	reply := must.Get(proto.Marshal(&apiv1.GetLinksResponse{
		Links: [][]byte{link.Encode()}, Height: 10, Certificate: link.Certificate, NodeHashes: append(link.Head[:], hash[:]...), Head: make([]byte, 6*lineRate),
	}))
	for name, need := range map[string]func(context.Context, *Client) error{
		"a certificate": func(_ context.Context, c *Client) error {
			_, err := c.verifier.Certificate(handover, s.current(handover))
			return err
		},
		"the terms": func(ctx context.Context, c *Client) error {
			_, err := c.Terms(ctx, ReadOptions{Route: Route{Entry: []int{0}}})
			return err
		},
	} {
		for _, first := range []string{"honest", "liar"} {
			synctest.Test(t, func(t *testing.T) {
				c, line, began := must.Get(New(Config{Genesis: s.genesis, Dir: t.TempDir()})), &slowLine{reply: reply}, time.Now()
				c.SkipOrientation() // The line carries only links.
				for i, host := range []string{first, "honest", "honest", "honest"} {
					l := c.links()[i]
					l.bulk = apicodec.NewClient(&http.Client{Transport: meter{line}}, "http://"+host+".invalid", maxMegablockBytes)
					l.service = apicodec.NewClient(&http.Client{Transport: &slowLine{reply: withoutLinks(reply)}}, "http://honest.invalid", maxReplyBytes)
				}
				if err := need(t.Context(), c); err != nil || line.sent.Load() > int64(len(reply))*3/2 || time.Since(began) > 20*time.Second {
					t.Errorf("%s, beside one who is %s: %v after %d bytes and %v", name, first, err, line.sent.Load(), time.Since(began))
				}
				c.Close()
				time.Sleep(time.Minute)
			})
		}
	}
}

func withoutLinks(encoded []byte) []byte {
	var reply apiv1.GetLinksResponse
	must.Do(proto.Unmarshal(encoded, &reply))
	reply.Links, reply.Head = nil, nil
	return must.Get(proto.Marshal(&reply))
}

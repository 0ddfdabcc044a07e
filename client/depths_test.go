package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/api/apitest"
	"tidewater.example/megablock/internal/base/must"
	ts "tidewater.example/megablock/internal/base/typescripttest"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
	"tidewater.example/megablock/proto/megablock/api/v1/apiv1connect"
)

// A historian is a node whose histories a test serves.
type historian struct {
	apiv1connect.NodeServiceClient
	serve func(ctx context.Context, request *apiv1.GetHistoryRequest, honest func() (*apiv1.GetHistoryResponse, error)) (*apiv1.GetHistoryResponse, error)
}

func (h historian) GetHistory(ctx context.Context, r *connect.Request[apiv1.GetHistoryRequest]) (*connect.Response[apiv1.GetHistoryResponse], error) {
	page, err := h.serve(ctx, r.Msg, func() (*apiv1.GetHistoryResponse, error) {
		response, err := h.NodeServiceClient.GetHistory(ctx, r)
		if err != nil {
			return nil, err
		}
		return response.Msg, nil
	})
	return connect.NewResponse(page), err
}

func (n *network) replaceHistories(t *testing.T, h historian, validators ...int) {
	for _, i := range validators {
		h.NodeServiceClient = n.nodes[i].Service
		_, n.Genesis.Validators[i].API = serveLiar(t, h, func(proto.Message) {})
	}
}

func refusal(detail *apiv1.Error) error {
	err := connect.NewError(connect.CodeFailedPrecondition, errors.New("refused"))
	err.AddDetail(must.Get(connect.NewErrorDetail(detail)))
	return err
}

func heightOf(cursor string) format.Height {
	var c format.Cursor
	must.Do(c.UnmarshalText([]byte(cursor)))
	return c.Height
}

// keepingFrom has pruned all below a height.
func keepingFrom(oldest format.Height) historian {
	return historian{serve: func(_ context.Context, r *apiv1.GetHistoryRequest, honest func() (*apiv1.GetHistoryResponse, error)) (*apiv1.GetHistoryResponse, error) {
		switch from := heightOf(r.Cursor); {
		case from == 0 && !r.NewestFirst:
			r.Cursor = fmt.Sprint(oldest)
		case from != 0 && from < oldest:
			return nil, refusal(&apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED, OldestHeight: uint64(oldest)})
		}
		page, err := honest()
		if err != nil {
			return nil, err
		}
		page.Entries = slices.DeleteFunc(page.Entries, func(e *apiv1.HistoryEntry) bool { return e.Receipt.Height < uint64(oldest) })
		if page.OldestHeight = uint64(oldest); heightOf(page.Next) < oldest {
			page.Next, page.Done = fmt.Sprint(oldest), true
		}
		return page, nil
	}}
}

// fetching is a node with a new disk, which has yet to fetch its history.
var fetching = historian{serve: func(context.Context, *apiv1.GetHistoryRequest, func() (*apiv1.GetHistoryResponse, error)) (*apiv1.GetHistoryResponse, error) {
	return nil, refusal(&apiv1.Error{Code: apiv1.ErrorCode_ERROR_CODE_HEIGHT_NOT_REACHED})
}}

// hidingAll says that it keeps every height, and shows no entry.
var hidingAll = lie(func(r *apiv1.GetHistoryResponse) {
	if r.Entries = nil; !r.Done {
		r.Done, r.Next = true, "1"
	}
})

// withArchive returns the URLs of the validators, and then of a node that keeps all.
func (n *network) withArchive(archive string) (endpoints []client.Endpoint, urls []string) {
	endpoints = append(n.endpoints(), client.Endpoint{URL: archive})
	for _, e := range endpoints {
		urls = append(urls, e.URL)
	}
	return endpoints, urls
}

// straddling returns a network on which the payer has paid below and above the oldest height that three validators keep.
func straddling(t *testing.T) (n *network, oldest format.Height) {
	n = withKeys(t)
	n.order(apitest.Plan{}, "pruned", n.in(time.Minute), sink)
	n.pass(2)
	oldest = n.Height()
	n.order(apitest.Plan{}, "kept", n.in(time.Minute), sink)
	n.replaceHistories(t, keepingFrom(oldest), 1, 2, 3)
	return n, oldest
}

func keysOf(entries []client.Entry) (keys []string) {
	for _, e := range entries {
		if e.Tx.IsKeyed() {
			keys = append(keys, e.Tx.Sections().Once.Key)
		}
	}
	return keys
}

func TestAValidatorAloneDoesNotSpeakForPrunedHeights(t *testing.T) {
	t.Parallel()
	n, oldest := straddling(t)
	n.corrupt(t, hidingAll)
	q, o := client.HistoryQuery{Subject: format.Subject{Account: payer}, Cursor: format.Cursor{Height: 1}}, client.ReadOptions{Route: fromFirst}
	page, err := n.client().History(t.Context(), q, o)
	if pruned, ok := errors.AsType[*client.Error](err); !ok || pruned.Code != apiv1.ErrorCode_ERROR_CODE_PRUNED || pruned.Oldest != oldest {
		t.Errorf("from a pruned cursor: %+v, %v", page, err)
	}
	ts.Concludes(t, `^Refused: PRUNED`, n.Genesis, 0, ts.Question{"keysFrom", payer[:], "1"})

	n.corrupt(t, lie(func(r *apiv1.GetHistoryResponse) { r.Entries, r.Done, r.Next = nil, false, "2" }))
	q.Cursor = format.Cursor{}
	if page := must.Get(n.client().History(t.Context(), q, o)); page.Next.Height != oldest || page.Oldest != oldest || page.Agreement != client.OfAThird {
		t.Errorf("a liar leads its reader below height %d: %+v", oldest, page)
	}
	ts.Concludes(t, `^\["kept"\]$`, n.Genesis, 0, ts.Question{"keysFrom", payer[:], "0"})
}

func TestANamedArchiveSpeaksAloneOnlyForPrunedHeights(t *testing.T) {
	t.Parallel()
	n, oldest := straddling(t)
	_, archive := serveLiar(t, n.Serve(apitest.Follower, nil).Service, lie(func(r *apiv1.GetHistoryResponse) {
		r.Entries = slices.DeleteFunc(r.Entries, func(e *apiv1.HistoryEntry) bool { return e.Receipt.Height >= uint64(oldest) })
	}))
	n.replaceHistories(t, keepingFrom(oldest), 0)
	endpoints, urls := n.withArchive(archive)
	q := client.HistoryQuery{Subject: format.Subject{Account: payer}, Cursor: format.Cursor{Height: 1}}
	page := must.Get(n.client(endpoints...).History(t.Context(), q, client.ReadOptions{Route: client.Route{Entry: []int{len(n.nodes)}}}))
	if !slices.Equal(keysOf(page.Entries), []string{"pruned", "kept"}) || page.Agreement != client.OfEndpoints {
		t.Errorf("got %v in %+v", keysOf(page.Entries), page)
	}
	ts.Concludes(t, `^\["pruned","kept"\]$`, n.Genesis, 0, ts.Question{"keysFrom", payer[:], "1", urls})
}

func TestAValidatorWithoutPowerCannotCallAKeyFresh(t *testing.T) {
	t.Parallel()
	n, _ := straddling(t)
	n.corrupt(t, hidingAll)
	c := n.client()
	c.Disempower(0)
	if fate := must.Get(c.Payment(t.Context(), payer, "unsent", time.Time{}, client.ReadOptions{Route: fromFirst})); fate.Fresh || fate.UnpaidSince == 1 {
		t.Errorf("got %+v", fate)
	}
}

func TestANamedArchiveCanCallAPaymentUnpaid(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	deadline := n.in(time.Second)
	n.order(apitest.Plan{}, "paid", deadline, sink)
	n.Commit(apitest.Plan{Pause: time.Hour})
	n.replaceHistories(t, keepingFrom(n.Height()), 0, 1, 2, 3)
	n.wantPayment(t, "lost", deadline, client.PaymentUnknown)
	endpoints, urls := n.withArchive(n.Serve(apitest.Follower, nil).URL)
	for _, first := range []int{0, len(n.nodes)} {
		for key, want := range map[string]client.PaymentState{"lost": client.NotPaid, "paid": client.Paid} {
			if fate := must.Get(n.clientOf(endpoints[first:]...).Payment(t.Context(), payer, key, deadline, client.ReadOptions{})); fate.State != want {
				t.Errorf("%s, from endpoint %d on: %+v", key, first, fate)
			}
			ts.Concludes(t, fmt.Sprintf(`^"%s"$`, want), n.Genesis, 0, ts.Question{"payment", payer[:], key, deadline.UnixMilli(), urls[first:]})
		}
	}
}

// With these tries, a search that waited for every endpoint would never end.
func TestANodeThatFetchesItsHistoryHoldsUpNoKeyedPayment(t *testing.T) {
	t.Parallel()
	n, oldest := straddling(t)
	n.replaceHistories(t, fetching, 0)
	o := client.ReadOptions{Route: client.Route{Retry: client.Retry{After: time.Hour, Tries: 1 << 30}}}
	o.Route.Entry = []int{1}
	if fate := must.Get(n.client().Payment(t.Context(), payer, "new", n.in(time.Minute), o)); fate.State != client.PaymentOpen || fate.UnpaidSince != oldest {
		t.Errorf("got %+v", fate)
	}
}

func TestAFreeKeyNeedsNoHistory(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	n.replaceHistories(t, fetching, 0, 1, 2, 3)
	deadline, o := n.in(time.Hour), client.ReadOptions{Route: client.Route{Retry: client.Retry{Tries: 4}}}
	if fate := must.Get(n.defaultClient().Payment(t.Context(), payer, "new", deadline, o)); fate.State != client.PaymentOpen || fate.Fresh {
		t.Errorf("got %+v", fate)
	}
	ts.Concludes(t, `^"open"$`, n.Genesis, 0, ts.Question{"payment", payer[:], "new", deadline.UnixMilli()})
}

func TestALiarCannotPassOffAnOldRejectionAsTheNewest(t *testing.T) {
	t.Parallel()
	n, nonsense := withKeys(t), client.Leg(apitest.Notes, "nonsense")
	n.order(apitest.Plan{}, "k", n.in(time.Second), nonsense)
	first := n.Height()
	n.pass(12 * 60)
	deadline := n.in(time.Second)
	n.order(apitest.Plan{}, "k", deadline, nonsense)
	shown := make(chan struct{})
	show := sync.OnceFunc(func() { close(shown) })
	n.corrupt(t, lie(func(r *apiv1.GetHistoryRequest) {
		if r.Cursor == "" {
			r.Cursor = fmt.Sprint(first + 1)
		} else {
			show()
		}
	}))
	n.replaceHistories(t, historian{serve: func(ctx context.Context, _ *apiv1.GetHistoryRequest, honest func() (*apiv1.GetHistoryResponse, error)) (*apiv1.GetHistoryResponse, error) {
		select {
		case <-shown:
		case <-ctx.Done():
		}
		return honest()
	}}, 1, 2, 3)
	ts.Concludes(t, `^"not paid"$`, n.Genesis, 0, ts.Question{"payment", payer[:], "k", deadline.UnixMilli()})
	if fate := must.Get(n.client().Payment(t.Context(), payer, "k", deadline, client.ReadOptions{Route: fromFirst})); fate.State != client.NotPaid || fate.Entry.Height != n.Height() {
		t.Errorf("got %+v", fate)
	}
}

func TestOneOfSeveralNodesUnderOtherURLsCannotCallAPaymentUnpaid(t *testing.T) {
	t.Parallel()
	n := withKeys(t)
	deadline := n.in(time.Second)
	n.order(apitest.Plan{}, "paid", deadline, sink)
	n.pass(3)
	honest := keepingFrom(n.Height())
	honest.NodeServiceClient = n.nodes[1].Service
	_, liar := serveLiar(t, n.nodes[0].Service, hidingAll)
	_, other := serveLiar(t, honest, func(proto.Message) {})
	wantUnknown := func(urls ...string) {
		var endpoints []client.Endpoint
		for _, url := range urls {
			endpoints = append(endpoints, client.Endpoint{URL: url})
		}
		if fate := must.Get(n.clientOf(endpoints...).Payment(t.Context(), payer, "paid", deadline, client.ReadOptions{})); fate.State != client.PaymentUnknown {
			t.Errorf("%d endpoints say %+v", len(urls), fate)
		}
		ts.Concludes(t, `^"unknown"$`, n.Genesis, 0, ts.Question{"payment", payer[:], "paid", deadline.UnixMilli(), urls})
	}
	wantUnknown(liar) // It admits that the key is used.
	n.pass(12 * 60)
	wantUnknown(liar, other)
}

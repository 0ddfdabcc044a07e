package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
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
)

// Watch leaves out the responses whose height has been forged to zero.
func (l *liar) Watch(ctx context.Context, r *connect.Request[apiv1.WatchRequest], down *connect.ServerStream[apiv1.WatchResponse]) error {
	l.tamper(r.Msg)
	up, err := l.honest.Watch(ctx, connect.NewRequest(r.Msg))
	if err != nil {
		return err
	}
	defer up.Close()
	for up.Receive() {
		if l.tamper(up.Msg()); up.Msg().GetHeight() == 0 {
			continue
		}
		if err := down.Send(up.Msg()); err != nil {
			return err
		}
	}
	return up.Err()
}

// A till is a network on which two accounts are paid, and a third that nobody watches.
type till struct {
	*network
	want []format.ID
}

var shop, stall, stranger = format.Address{1}, format.Address{2}, format.Address{3}

func newTill(t *testing.T, powers ...int64) *till {
	n := &network{Chain: apitest.NewChain(t, powers...), t: t}
	n.Indexed = true
	for i := range powers {
		n.nodes = append(n.nodes, n.Serve(i, nil))
		n.Genesis.Validators[i].API = n.nodes[i].URL
	}
	return &till{network: n}
}

// trade commits a height with payments, one with none, and one with only the stranger's.
func (n *till) trade() {
	pay := func(payees ...format.Address) *format.Tx {
		var arguments []format.Value
		for _, payee := range payees {
			arguments = append(arguments, payee.Value())
		}
		tx := n.Sign(0, n.Height()+1, client.Leg(apitest.Sink, "pay", arguments...))
		n.Offer(tx)
		return tx
	}
	n.want = append(n.want, pay(shop).ID, pay(stall, stranger).ID, pay(shop, stall).ID)
	n.pass(2)
	pay(stranger)
	n.pass(1)
}

// watch follows the shop and the stall from the first height to the newest. At the newest it calls each of some functions in turn.
func (n *till) watch(t *testing.T, c *client.Client, agreement client.Agreement, then ...func()) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	var (
		got  []format.ID
		last format.Height
	)
	o := client.ReadOptions{Route: client.Route{Entry: []int{0}, Retry: client.Retry{After: time.Second, Tries: 1000}}}
	for a, err := range c.Watch(ctx, []format.Address{shop, stall, shop}, 1, o) {
		if err != nil || a.Height <= last || a.Height > n.Height() || a.Agreement != agreement {
			t.Fatalf("after height %d it yields %+v, %v", last, a, err)
		}
		for i, e := range a.Entries {
			if want := [][]format.Address{{shop}, {stall}, {shop, stall}}; e.Height != a.Height || i >= len(want) || !slices.Equal(e.Accounts, want[i]) {
				t.Errorf("entry %d of height %d is of height %d, and for %v", i, a.Height, e.Height, e.Accounts)
			}
			got = append(got, e.ID)
		}
		if last = a.Height; last < n.Height() {
			continue
		}
		if len(then) == 0 {
			break
		}
		then[0]()
		then = then[1:]
		n.trade()
	}
	if !slices.Equal(got, n.want) {
		t.Errorf("it has seen %v, want %v", got, n.want)
	}
}

// watchInTypeScript has that client follow the same from the first height to the newest.
func (n *till) watchInTypeScript(t *testing.T) {
	want := must.Get(json.Marshal([]any{n.want, true}))
	ts.Concludes(t, "^"+regexp.QuoteMeta(string(want))+"$", n.Genesis, 0, ts.Question{"watch", [][]byte{shop[:], stall[:]}, 1, n.Height()})
}

func TestAWatchSeesEachPaymentOnceWhileNodesStop(t *testing.T) {
	t.Parallel()
	n := newTill(t, 1, 1, 1, 1)
	n.trade()
	n.watch(t, n.client(), client.OfAThird, func() {}, n.nodes[0].Stop, n.nodes[1].Stop)
	n.watchInTypeScript(t)
}

func TestAWatchSettlesForTheEndpointsThatItHas(t *testing.T) {
	t.Parallel()
	n := newTill(t, 1, 1, 1, 1, 1, 1, 1)
	n.trade()
	c := n.clientOf(n.endpoints()[:2]...)
	n.watch(t, c, client.OfEndpoints, func() {}, n.nodes[0].Stop)
}

func TestOneNodeCannotMisleadOrStallAWatch(t *testing.T) {
	t.Parallel()
	type response = *apiv1.WatchResponse
	inEntries := func(forge func(response)) func(proto.Message) {
		return lie(func(r response) {
			if len(r.Entries) > 1 {
				forge(r)
			}
		})
	}
	for name, forge := range map[string]func(proto.Message){
		"leaves out all":          lie(func(r response) { r.Entries, r.Digest = nil, nil }),
		"leaves out one":          inEntries(func(r response) { r.Entries = r.Entries[1:] }),
		"passes over the height":  inEntries(func(r response) { r.Height = 0 }),
		"reorders":                inEntries(func(r response) { slices.Reverse(r.Entries) }),
		"repeats":                 inEntries(func(r response) { r.Entries[1] = r.Entries[0] }),
		"swaps bytes":             inEntries(func(r response) { r.Entries[0].Transaction = r.Entries[1].Transaction }),
		"adds a stranger's":       lie(func(r *apiv1.WatchRequest) { r.Accounts = append(r.Accounts, stranger[:]...) }),
		"watches fewer":           lie(func(r *apiv1.WatchRequest) { r.Accounts = shop[:] }),
		"starts over":             lie(func(r *apiv1.WatchRequest) { r.FromHeight = 1 }),
		"runs ahead":              lie(func(r response) { r.Height, r.Entries, r.Digest = r.Height+1000, nil, nil }),
		"invents digests":         lie(func(r response) { r.Digest = []byte{1} }),
		"promises more for ever":  lie(func(r response) { r.More = true }),
		"never says anything":     lie(func(r response) { r.Height = 0 }),
		"gives digests unasked":   lie(func(r *apiv1.WatchRequest) { r.Digests = true }),
		"gives entries unasked":   lie(func(r *apiv1.WatchRequest) { r.Digests = false }),
		"is refused by its node":  lie(func(r *apiv1.WatchRequest) { r.Accounts = nil }),
		"withholds a certificate": lie(func(r response) { r.Certificate = nil }),
	} {
		for place, role := range []string{"source", "witness"} {
			t.Run(name+" as the "+role, func(t *testing.T) {
				t.Parallel()
				n := newTill(t, 1, 1, 1, 1)
				n.trade()
				asked := make(chan struct{})
				ask := sync.OnceFunc(func() { close(asked) })
				_, n.Genesis.Validators[place].API = serveLiar(t, n.nodes[place].Service, func(m proto.Message) {
					if _, is := m.(*apiv1.WatchRequest); is {
						ask()
					}
					forge(m)
				})
				for i := 2; i < len(n.nodes); i++ { // These hold back until the liar is among those asked.
					_, n.Genesis.Validators[i].API = serveLiar(t, n.nodes[i].Service, lie(func(*apiv1.WatchRequest) {
						select {
						case <-asked:
						case <-t.Context().Done():
						}
					}))
				}
				n.watch(t, n.client(), client.OfAThird, func() {}, func() {})
				n.watchInTypeScript(t)
			})
		}
	}
}

func TestAWatchGetsAllOfAHeightThatComesInPieces(t *testing.T) {
	t.Parallel()
	n := newTill(t, 1, 1, 1, 1)
	const large = 12
	for salt := range uint64(large) {
		n.Offer(n.Sign(salt, n.Height()+1, echo(strings.Repeat("x", format.MaxTxBytes-200))))
	}
	n.pass(1)
	for a, err := range n.client().Watch(t.Context(), []format.Address{payer}, n.Height(), client.ReadOptions{}) {
		if err != nil || len(a.Entries) != large {
			t.Fatalf("it yields %v, or not %d entries", err, large)
		}
		break
	}
}

func TestAWatchNeverPassesOverWhatIsPruned(t *testing.T) {
	t.Parallel()
	n := newTill(t, 1, 1, 1, 1)
	n.trade()
	n.LeaveGap(5)
	n.trade()
	var err error
	for a, failure := range n.client().Watch(t.Context(), []format.Address{shop}, 5, client.ReadOptions{}) {
		if err = failure; err == nil {
			t.Fatalf("it yields height %d", a.Height)
		}
	}
	if refusal, _ := errors.AsType[*client.Error](err); refusal == nil || refusal.Code != apiv1.ErrorCode_ERROR_CODE_PRUNED {
		t.Errorf("it ends with %v", err)
	}
	ts.Concludes(t, "^Refused.*PRUNED", n.Genesis, 0, ts.Question{"watch", [][]byte{shop[:]}, 5, n.Height()})
}

func TestANodeRefusesAWatchThatItCannotServe(t *testing.T) {
	t.Parallel()
	node := newTill(t, 1).nodes[0]
	for want, request := range map[string]*apiv1.WatchRequest{
		"give a height": {Accounts: shop[:]},
		"32 bytes each": {Accounts: shop[1:], FromHeight: 1},
		"at most 10000": {Accounts: slices.Repeat(shop[:], format.MaxWatchedAccounts+1), FromHeight: 1},
		"1000":          {Accounts: shop[:], FromHeight: 1000},
	} {
		stream := must.Get(node.Service.Watch(t.Context(), connect.NewRequest(request)))
		if stream.Receive() || !strings.Contains(stream.Err().Error(), want) {
			t.Errorf("got %v, want %q", stream.Err(), want)
		}
	}
}

func TestManySubscriptionsShareAWatchAndMissNothing(t *testing.T) {
	t.Parallel()
	n := newTill(t, 1, 1, 1, 1)
	var pages, watches atomic.Int64
	var broken atomic.Bool
	for i, node := range n.nodes {
		_, n.Genesis.Validators[i].API = serveLiar(t, node.Service, func(m proto.Message) {
			switch m := m.(type) {
			case *apiv1.GetHistoryRequest:
				pages.Add(1)
			case *apiv1.WatchRequest:
				if watches.Add(1); broken.Load() {
					m.Accounts = nil
				}
			}
		})
	}
	c := n.client()
	var heard []chan format.ID
	subscribe := func(count int) {
		for range count {
			subject, ids := format.Subject{Account: format.Address{9, byte(len(heard))}}, make(chan format.ID)
			heard = append(heard, ids)
			from := format.Cursor{Height: n.Height() + 1}
			apitest.Go(t, func(ctx context.Context) error {
				for e, err := range c.Subscribe(ctx, subject, from, client.ReadOptions{}) {
					if err != nil {
						break
					}
					select {
					case ids <- e.ID:
					case <-ctx.Done():
					}
				}
				close(ids)
				return nil
			})
		}
	}
	// payAll pays each account twice at each of some heights, before any subscriber may go on. It reports whether that took pages.
	payAll := func(heights int) (paged bool) {
		before, want := pages.Load(), make([][]format.ID, len(heard))
		for range heights {
			for i := range 2 * len(heard) {
				tx := n.Sign(uint64(i), n.Height()+1, client.Leg(apitest.Sink, "pay", format.Address{9, byte(i / 2)}.Value()))
				n.Offer(tx)
				want[i/2] = append(want[i/2], tx.ID)
			}
			n.pass(1)
		}
		for i, ids := range want {
			for _, id := range ids {
				if got := <-heard[i]; got != id {
					t.Fatalf("subscriber %d hears of %s, not %s", i, got, id)
				}
			}
		}
		return pages.Load() > before
	}
	share := func() {
		unpaged := 0
		apitest.Await(t, "three heights in a row take no pages", func() bool {
			if unpaged++; payAll(1) {
				unpaged = 0
			}
			return unpaged == 3
		})
	}
	subscribe(20)
	share()
	subscribe(3)
	share()
	payAll(50) // They fall behind the watch.
	share()

	broken.Store(true)
	subscribe(1)
	before := watches.Load()
	apitest.Await(t, "the watch is begun anew", func() bool { payAll(1); return watches.Load() > before })
	payAll(3)
}

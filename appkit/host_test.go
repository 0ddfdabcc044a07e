package appkit

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/proof"
	"tidewater.example/megablock/internal/app/protocol"
)

var (
	tallies = NewTable[Address, uint64]("tally")
	memos   = NewTable[Address, string]("memo")
)

// A tallyApp counts its senders' calls. Its method and query "hang" count too,
// and then do not return until the test is over.
type tallyApp struct {
	App
	hanging chan struct{}
}

func newTallyApp(t testing.TB) tallyApp {
	hanging, over := make(chan struct{}, 16), make(chan struct{})
	t.Cleanup(func() { close(over) })
	hang := func() {
		hanging <- struct{}{}
		<-over
	}
	add := func(leg *Leg) error {
		tallies.Set(leg, leg.Sender, tallies.Get(leg, leg.Sender)+1)
		return nil
	}
	return tallyApp{hanging: hanging, App: App{
		Name: "tally",
		Genesis: func(g *Genesis) error {
			for _, account := range g.Accounts {
				tallies.Set(g, account, 100)
			}
			return nil
		},
		Run: Methods{
			"add":  add,
			"give": func(leg *Leg) error { leg.Give("USD", 5); return add(leg) },
			"fail": func(leg *Leg) error { return errors.Join(add(leg), Reject("no", "never")) },
			"hang": func(leg *Leg) error { _ = add(leg); hang(); return add(leg) },
			"huge": func(leg *Leg) error { memos.Set(leg, leg.Sender, strings.Repeat("x", MaxRecordBytes)); return nil },
		}.Run,
		Query: Queries{
			"sum": Answer(func(q *Query, of [3]Address) (uint64, error) {
				return tallies.Get(q, of[0]) + tallies.Get(q, of[1]) + tallies.Get(q, of[2]), nil
			}),
			"hang": func(*Query) ([]byte, error) { hang(); return nil, nil },
		}.Run,
	}}
}

func tallyOptions() Options {
	return Options{
		Accounts: []Address{{1}},
		Genesis: &genesis.Genesis{
			Network: "test", Time: time.Unix(1e9, 0), BlockInterval: genesis.Duration{Duration: time.Second}, Window: 60,
			Validators:   []genesis.Validator{{Power: 1, ConsensusKey: Address{2}, NodeKey: Address{3}}},
			Applications: []genesis.Application{{Name: "tally"}, {Name: "other"}},
		},
	}
}

// noError returns its first argument, for calls that a test expects to succeed.
func noError[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// socketIn returns an address in a new directory, whose name is short enough.
func socketIn(t testing.TB) string {
	dir := noError(os.MkdirTemp("", "kit"))
	t.Cleanup(func() { os.RemoveAll(dir) })
	return "unix:" + filepath.Join(dir, "socket")
}

// serveAt runs serve until stop is called or the test ends, and connects to it.
func serveAt(t testing.TB, address string, serve func(context.Context) error) (_ protocol.Application, stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		defer cancel()
		if err := serve(ctx); err != nil {
			t.Error(err)
		}
	}()
	client := noError(protocol.Dial(protocol.Endpoint{Address: address}))
	stop = func() { cancel(); <-stopped; client.Close() }
	t.Cleanup(stop)
	for {
		if _, err := client.Info(ctx); !errors.Is(err, protocol.ErrUnavailable) {
			return client, stop
		}
		<-time.After(time.Millisecond)
	}
}

func served(t testing.TB, app App, options Options) protocol.Application {
	options.Listen = socketIn(t)
	client, _ := serveAt(t, options.Listen, func(ctx context.Context) error { return Serve(ctx, app, options) })
	return client
}

// A start writes a file again if its sync fails, so it must not get that far beside a running instance.
func TestASecondInstanceStopsBeforeItSyncsTheFilesOfTheFirst(t *testing.T) {
	app, options := newTallyApp(t).App, tallyOptions()
	options.Dir, options.Listen = filepath.Join(t.TempDir(), "new"), socketIn(t)
	serve := func(ctx context.Context) error { return Serve(ctx, app, options) }
	_, stop := serveAt(t, options.Listen, serve)
	if err := serve(t.Context()); err == nil || !strings.Contains(err.Error(), "another process is using "+options.Dir) {
		t.Errorf("the second instance ends with %v", err)
	}
	stop()
	serveAt(t, options.Listen, serve)
}

func itemOf(sender byte, methods ...string) protocol.Item {
	item := protocol.Item{Sender: Address{sender}}
	for _, method := range methods {
		item.Legs = append(item.Legs, protocol.Leg{Call: format.EncodeCall(method)})
	}
	return item
}

func provedTally(t *testing.T, app protocol.Application, sender byte) uint64 {
	t.Helper()
	info, key := noError(app.Info(t.Context())), tallies.Key(Address{sender})
	answer := noError(app.Query(t.Context(), protocol.QueryRequest{Height: info.Height, Key: key, Prove: true}))
	if err := proof.Verify(info.Root, key, answer.Value, answer.Reads[0].Proof); err != nil {
		t.Fatal(err)
	}
	if answer.Value == nil {
		return 0
	}
	return noError(tallies.Parse(answer.Value))
}

func TestHostKeepsOnlyAcceptedItems(t *testing.T) {
	ctx, app := t.Context(), served(t, newTallyApp(t).App, tallyOptions())
	single, unspent, undone := itemOf(1, "add"), itemOf(2, "give"), itemOf(3, "add", "give")
	single.Single, unspent.Single, undone.Undo = true, true, true
	response := noError(app.Execute(ctx, protocol.ExecuteRequest{
		Parent: noError(app.Info(ctx)).Version, Height: 1, Seal: true, Trace: true,
		Items: []protocol.Item{single, unspent, undone, itemOf(4, "add", "fail", "add"), itemOf(5, "give", "add"), itemOf(6, "huge")},
	}))
	noError(app.Commit(ctx, response.Version, 1))
	if root := noError(app.Info(ctx)).Root; root != response.Root {
		t.Errorf("committed %v, but sealed %v", root, response.Root)
	}
	for i, want := range []struct {
		code         string
		purses, legs int
		tally        uint64
	}{{"", 0, 1, 101}, {format.CodePurseNotEmpty, 0, 1, 0}, {"", 2, 2, 0}, {"no", 1, 2, 0}, {"", 2, 2, 2}, {CodeMeter, 0, 1, 0}} {
		got, tally := response.Results[i], provedTally(t, app, byte(i+1))
		if got.Code != want.code || len(got.Purses) != want.purses || len(got.Writes) != want.legs ||
			tally != want.tally || (got.Effects == 0) != (want.code != "") {
			t.Errorf("item %d gave %+v and a tally of %d, want %+v", i, got, tally, want)
		}
	}
}

func TestHostGoesOnBesideHungCode(t *testing.T) {
	tally := newTallyApp(t)
	ctx, app := t.Context(), served(t, tally.App, tallyOptions())
	start := noError(app.Info(ctx)).Version
	request := protocol.ExecuteRequest{Parent: start, Items: []protocol.Item{itemOf(2, "add"), itemOf(2, "hang"), itemOf(2, "add")}}

	abandoned, abandon := context.WithCancel(ctx)
	errs := make(chan error)
	go func() { _, err := app.Execute(abandoned, request); errs <- err }()
	go func() {
		_, err := app.Query(abandoned, protocol.QueryRequest{Call: format.EncodeCall("hang")})
		errs <- err
	}()
	<-tally.hanging
	<-tally.hanging

	// On a busy machine a short budget may run out before the first item.
	var response protocol.ExecuteResponse
	for request.Budget = time.Millisecond; len(response.Results) == 0; request.Budget *= 2 {
		response = noError(app.Execute(ctx, request))
	}
	noError(app.Seal(ctx, response.Version))
	noError(app.Commit(ctx, response.Version, 1))
	if got := provedTally(t, app, 2); len(response.Results) != 1 || got != 1 {
		t.Errorf("%d items finished and left a tally of %d, want 1 and 1", len(response.Results), got)
	}
	abandon()
	for range 2 {
		if err := <-errs; !errors.Is(err, context.Canceled) {
			t.Errorf("a cancelled call returned %v", err)
		}
	}
}

func TestHungQueriesDoNotStopExecution(t *testing.T) {
	tally := newTallyApp(t)
	host := noError(Open(tally.App, tallyOptions()))
	defer host.Close()
	abandoned, abandon := context.WithCancel(t.Context())
	abandon()
	hang := protocol.QueryRequest{Call: format.EncodeCall("hang")}
	for range maxRunning {
		_, _ = host.Query(abandoned, hang)
		<-tally.hanging
	}
	if _, err := host.Query(t.Context(), hang); !errors.Is(err, errStuck) {
		t.Errorf("one query too many returned %v", err)
	}
	request := protocol.ExecuteRequest{Parent: noError(host.Info(t.Context())).Version, Items: []protocol.Item{itemOf(1, "add")}}
	if _, err := host.Execute(t.Context(), request); err != nil {
		t.Error(err)
	}
}

func TestHostProvesWhatANamedQueryReads(t *testing.T) {
	ctx, app := t.Context(), served(t, newTallyApp(t).App, tallyOptions())
	one, two := Address{1}.Value(), Address{2}.Value()
	answer := noError(app.Query(ctx, protocol.QueryRequest{Call: format.EncodeCall("sum", one, two, one), Prove: true}))
	if sum := noError(tallies.Parse(answer.Value)); sum != 200 || len(answer.Reads) != 2 {
		t.Errorf("the sum is %d from %d reads, want 200 from 2", sum, len(answer.Reads))
	}
	for _, read := range answer.Reads {
		if err := proof.Verify(noError(app.Info(ctx)).Root, read.Key, read.Value, read.Proof); err != nil {
			t.Error(err)
		}
	}
	if _, err := app.Query(ctx, protocol.QueryRequest{Call: format.EncodeCall("sum")}); !errors.Is(err, protocol.ErrBadQuery) {
		t.Errorf("a query without its arguments returned %v", err)
	}
	if _, err := app.Query(ctx, protocol.QueryRequest{Height: 1, Key: []byte("k")}); !errors.Is(err, protocol.ErrHeightNotKept) {
		t.Errorf("a query of the future returned %v", err)
	}
}

func TestRunResumesWhereItStopped(t *testing.T) {
	ctx, dir, address, tally := t.Context(), t.TempDir(), socketIn(t), newTallyApp(t).App
	genesisFile := filepath.Join(dir, "genesis.json")
	if err := tallyOptions().Genesis.Save(genesisFile); err != nil {
		t.Fatal(err)
	}
	t.Setenv("MEGABLOCK_GENESIS", genesisFile)
	t.Setenv("MEGABLOCK_LISTEN", address)
	t.Setenv("MEGABLOCK_DATA", filepath.Join(dir, "data"))
	t.Setenv("MEGABLOCK_APPLICATION", "tally")
	run := func(ctx context.Context) error { return Run(ctx, tally, []string{"--name", "other"}) }

	app, stop := serveAt(t, address, run)
	request := protocol.ExecuteRequest{Parent: noError(app.Info(ctx)).Version, Items: []protocol.Item{itemOf(2, "add")}}
	version := noError(app.Execute(ctx, request)).Version
	noError(app.Commit(ctx, version, 7))
	stop()

	app, stop = serveAt(t, address, run)
	if info := noError(app.Info(ctx)); info.Name != "other" || info.Height != 7 || info.Durable != 7 || provedTally(t, app, 2) != 1 {
		t.Errorf("came back as %+v", info)
	}
	if _, err := app.Seal(ctx, version); !errors.Is(err, protocol.ErrUnknownVersion) {
		t.Errorf("sealing a version of the last run returned %v", err)
	}
	stop()
	if err := Run(ctx, tally, nil); err == nil {
		t.Error("one application runs on another's directory")
	}
}

// The node refuses so long a reply, and would never learn which version to release.
func TestATraceThatIsTooLargeLeavesNoVersionBehind(t *testing.T) {
	app := newTallyApp(t).App
	app.Run = func(leg *Leg) error {
		for i := range byte(50) {
			memos.Set(leg, Address{i}, strings.Repeat("x", 15<<10))
		}
		return nil
	}
	host := served(t, app, tallyOptions())
	committed := noError(host.Info(t.Context())).Version
	request := protocol.ExecuteRequest{Parent: committed, Height: 1, Trace: true, Items: []protocol.Item{itemOf(1, "a", "b", "c", "d", "e", "f", "g", "h")}}
	if response, err := host.Execute(t.Context(), request); err == nil {
		t.Fatalf("the trace is not too large: %q", response.Results[0].Reason)
	}
	for later := range protocol.Version(10) {
		if _, err := host.Seal(t.Context(), committed+1+later); err == nil {
			t.Errorf("it holds version %d", committed+1+later)
		}
	}
}

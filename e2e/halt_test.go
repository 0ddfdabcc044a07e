package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/base/knownbug"
	"tidewater.example/megablock/internal/base/must"
	"tidewater.example/megablock/internal/consensus/signer"
	"tidewater.example/megablock/internal/node/config"
)

// A lazySaver stands for an application in another language. It passes 'megablock conform': it saves
// from time to time, says truly which height is durable, and stops at SIGTERM.
type lazySaver struct {
	*appkit.Host // in memory
	mu           sync.Mutex
	durable      format.Height
	save         func()
}

const lazySaveEvery = 20 * time.Second

type lazyFile struct {
	Height format.Height
	Root   format.Hash
	Chunk  []byte
}

func init() {
	if os.Getenv("LAZY_SAVER") == "" {
		return
	}
	ctx, file := context.Background(), filepath.Join(os.Getenv("MEGABLOCK_DATA"), "saved")
	options := appkit.Options{Genesis: must.Get(genesis.Load(os.Getenv("MEGABLOCK_GENESIS")))}
	app := &lazySaver{Host: must.Get(appkit.Open(upgraded(counter(false), os.Getenv("COUNTER_RULES_FROM")), options))}
	var saved lazyFile
	if text, err := os.ReadFile(file); err == nil && json.Unmarshal(text, &saved) == nil {
		must.Get(app.Host.Import(ctx, saved.Height, saved.Root, saved.Chunk))
		app.durable = saved.Height
	}
	app.save = func() {
		app.mu.Lock()
		defer app.mu.Unlock()
		info := must.Get(app.Host.Info(ctx))
		text := must.Get(json.Marshal(lazyFile{info.Height, info.Root, must.Get(app.Export(ctx, info.Height, 0, 0)).Data}))
		if os.WriteFile(file+".next", text, 0o600) == nil && os.Rename(file+".next", file) == nil {
			app.durable = info.Height
		}
	}
	go func() {
		for range time.Tick(lazySaveEvery) {
			app.save()
		}
	}()
	panic(protocol.Serve(ctx, must.Get(protocol.Listen(ctx, protocol.Endpoint{Address: os.Getenv("MEGABLOCK_LISTEN")})), app))
}

func (a *lazySaver) Info(ctx context.Context) (protocol.Info, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	info, err := a.Host.Info(ctx)
	info.Durable = a.durable
	return info, err
}

func (a *lazySaver) Commit(ctx context.Context, version protocol.Version, height format.Height) (format.Height, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	_, err := a.Host.Commit(ctx, version, height)
	return a.durable, err
}

func (a *lazySaver) Import(ctx context.Context, height format.Height, root format.Hash, chunk []byte) (protocol.ImportProgress, error) {
	if os.Getenv("LAZY_SAVER_FAILS_IMPORTS") != "" {
		return protocol.ImportProgress{}, errors.New("that state needs later rules")
	}
	progress, err := a.Host.Import(ctx, height, root, chunk)
	if progress.Done {
		a.save()
	}
	return progress, err
}

// The next program cannot replay a height that this one has committed and not saved.
func TestANodeHaltsOnlyOnceItsApplicationsHaveSavedTheHeight(t *testing.T) {
	const halt = 10
	n := newNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 1, 1) // the quorum needs all three
	for _, v := range n.nodes {
		v.serveCounter("env", "LAZY_SAVER=yes", self(t))
		v.configure(func(c *config.Config) { c.HaltHeight = halt })
		start(v)
		v.process.doomed.Store(true)
	}
	for _, v := range n.nodes {
		wantText(t, v.process.awaitExit(t), "exit status 0")
	}
	for _, v := range n.nodes {
		v.serveCounter("env", "LAZY_SAVER=yes", fmt.Sprint("COUNTER_RULES_FROM=", halt+1), self(t))
		v.configure(func(c *config.Config) { c.HaltHeight = 0 })
		start(v)
	}
	ctx, cancel := context.WithTimeout(t.Context(), neverLimit)
	defer cancel()
	if _, err := n.client.Submit(ctx, addSeven); err != nil {
		t.Fatalf("after the upgrade the application is down on every validator. %s says: %s", n.nodes[0].name, n.nodes[0].status().GetDetail())
	}
}

// A follower and an archive sleep through an upgrade, and return with the first release after the validator has pruned.
func TestANodeThatCannotReachItsHaltHeightStopsBelowIt(t *testing.T) {
	n := newNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 0, 0)
	outliveRetention(n)
	validator, away, archive := n.nodes[0], n.nodes[1:], n.nodes[2]
	archive.configure(func(c *config.Config) { c.History.Archive = true })
	u := &upgrade{network: n, sums: map[format.Height]uint64{}}
	for _, v := range n.nodes {
		v.serveCounter(self(t))
	}
	// Nothing is pruned before all have joined.
	validator.configure(func(c *config.Config) { c.History.Retention = config.Default().History.Retention })
	start(n.nodes...)
	awaitReady(n.nodes...)
	u.add(7)
	before := n.highest()
	for _, v := range away {
		u.expectCount(v, client.ReadOptions{MinHeight: before}, 7)
		v.process.stop()
	}
	u.halt = n.highest() + 5
	validator.process.stop()
	validator.configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	start(validator) // It may pass the halt height with either release, since nothing is added meanwhile.
	await(t, "pruning", func() bool { return validator.status().GetOldestHeight() > uint64(u.halt+2*n.genesis.Window) })
	validator.process.stop()
	u.startUpgraded(validator)
	u.add(107)

	u.runToHalt(away...)
	for _, v := range away {
		log := readFile(t, v.home.Path("node.log"))
		wantText(t, log, "halting early", "saved the halt height")
		if strings.Contains(log, "from a snapshot") {
			t.Errorf("%s has taken a snapshot with its first release", v.name)
		}
		u.startUpgraded(v)
		u.expectBack(v)
	}
	u.expectCount(archive, client.ReadOptions{Height: before}, 7)
}

// A key that is moved during the halt leaves its record behind, and no other node would remember those votes.
func TestAHaltingNodeSignsNothingAboveItsHaltHeight(t *testing.T) {
	const halt format.Height = 10
	v := newNetwork(t, 1).nodes[0]
	v.configure(func(c *config.Config) { c.HaltHeight = halt })
	start(v)
	v.process.doomed.Store(true)
	wantText(t, v.process.awaitExit(t), "exit status 0")
	s := must.Get(signer.Open(nil, v.signerDir(), nil, nil))
	defer s.Close()
	if last := s.Record().Last(); last.Height != halt {
		t.Errorf("its last signature is a %v", last)
	}
}

// A follower loses its counter's data after all have pruned. Its program cannot import the states beyond its halt height.
func TestANodeHaltsBesideAnApplicationThatCanNeitherImportNorReplay(t *testing.T) {
	bug := knownbug.Expect(t, "a node does not halt while an application can neither import nor replay")
	n := newNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 0)
	outliveRetention(n)
	follower := n.nodes[1]
	u := &upgrade{network: n, sums: map[format.Height]uint64{}}
	for _, v := range n.nodes {
		v.serveCounter(self(t))
	}
	start(n.nodes...)
	awaitReady(n.nodes...)
	u.add(7)
	awaitPrunedPast(n, n.highest()+n.genesis.Window)
	follower.process.stop()
	halt := n.highest() + 1
	await(t, "later heights", func() bool { return n.highest() > halt+2 })

	follower.serveCounter("env", "LAZY_SAVER=yes", "LAZY_SAVER_FAILS_IMPORTS=yes", self(t))
	follower.configure(func(c *config.Config) { c.HaltHeight = halt })
	start(follower)
	follower.process.doomed.Store(true)
	logged := func(text string) bool { return strings.Contains(readFile(t, follower.home.Path("node.log")), text) }
	await(t, "the failed import", func() bool { return logged("failed to import a state beyond halt_height") })
	time.Sleep(3 * time.Second)
	if !logged("to save the halt height") {
		bug.Errorf("it says: %s", follower.status().GetDetail())
	}
}

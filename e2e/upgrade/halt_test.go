package upgrade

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
	. "tidewater.example/megablock/e2e/harness"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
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
	app := &lazySaver{Host: must.Get(appkit.Open(Upgraded(Counter(false), os.Getenv("COUNTER_RULES_FROM")), options))}
	var saved lazyFile
	if text, err := os.ReadFile(file); err == nil && json.Unmarshal(text, &saved) == nil && saved.Height > 0 {
		must.Get(app.HeldRanges(ctx))
		must.Get(app.ImportRange(ctx, ranges.Want{Height: saved.Height}, saved.Root, saved.Chunk))
		must.Do(app.Host.CommitRanges(ctx, saved.Height, saved.Root))
		app.durable = saved.Height
	}
	app.save = func() {
		app.mu.Lock()
		defer app.mu.Unlock()
		info := must.Get(app.Host.Info(ctx))
		text := must.Get(json.Marshal(lazyFile{info.Height, info.Root, must.Get(app.ExportRange(ctx, ranges.Want{Height: info.Height})).Data}))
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

func (a *lazySaver) CommitRanges(ctx context.Context, height format.Height, root format.Hash) error {
	if os.Getenv("LAZY_SAVER_FAILS_IMPORTS") != "" {
		return errors.New("that state needs later rules")
	}
	err := a.Host.CommitRanges(ctx, height, root)
	if err == nil {
		a.save()
	}
	return err
}

// The next program cannot replay a height that this one has committed and not saved.
func TestANodeHaltsOnlyOnceItsApplicationsHaveSavedTheHeight(t *testing.T) {
	const halt = 10
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 1, 1) // the quorum needs all three
	for _, v := range n.Nodes {
		v.ServeCounter("env", "LAZY_SAVER=yes", Self(t))
		v.Configure(func(c *config.Config) { c.HaltHeight = halt })
		Start(v)
		v.Process.Doomed.Store(true)
	}
	for _, v := range n.Nodes {
		WantText(t, v.Process.AwaitExit(t), "exit status 0")
	}
	for _, v := range n.Nodes {
		v.ServeCounter("env", "LAZY_SAVER=yes", fmt.Sprint("COUNTER_RULES_FROM=", halt+1), Self(t))
		v.Configure(func(c *config.Config) { c.HaltHeight = 0 })
		Start(v)
	}
	ctx, cancel := context.WithTimeout(t.Context(), NeverLimit)
	defer cancel()
	if _, err := n.Client.Submit(ctx, AddSeven); err != nil {
		t.Fatalf("after the upgrade the application is down on every validator. %s says: %s", n.Nodes[0].Name, n.Nodes[0].Status().GetDetail())
	}
}

// A follower and an archive sleep through an upgrade, and return with the first release after the validator has pruned.
func TestANodeThatCannotReachItsHaltHeightStopsBelowIt(t *testing.T) {
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 0, 0)
	OutliveRetention(n)
	validator, away, archive := n.Nodes[0], n.Nodes[1:], n.Nodes[2]
	archive.Configure(func(c *config.Config) { c.History.Archive = true })
	u := &upgrade{Network: n, sums: map[format.Height]uint64{}}
	for _, v := range n.Nodes {
		v.ServeCounter(Self(t))
	}
	// Nothing is pruned before all have joined.
	validator.Configure(func(c *config.Config) { c.History.Retention = config.Default().History.Retention })
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	u.add(7)
	before := n.Highest()
	for _, v := range away {
		u.expectCount(v, client.ReadOptions{MinHeight: before}, 7)
		v.Process.Stop()
	}
	u.halt = n.Highest() + 5
	validator.Process.Stop()
	validator.Configure(func(c *config.Config) { c.History.Retention = config.Retention{Age: time.Second} })
	Start(validator) // It may pass the halt height with either release, since nothing is added meanwhile.
	validator.WithoutFollowers(func() {
		Await(t, "pruning", func() bool { return validator.Status().GetOldestHeight() > uint64(u.halt+2*n.Genesis.Window) })
	})
	validator.Process.Stop()
	u.startUpgraded(validator)
	u.add(107)

	u.runToHalt(away...)
	for _, v := range away {
		log := ReadFile(t, v.Home.Path("node.log"))
		WantText(t, log, "halting early", "saved the halt height")
		if strings.Contains(log, "from a snapshot") {
			t.Errorf("%s has taken a snapshot with its first release", v.Name)
		}
		u.startUpgraded(v)
		u.expectBack(v)
	}
	u.expectCount(archive, client.ReadOptions{Height: before}, 7)
}

// A key that is moved during the halt leaves its record behind, and no other node would remember those votes.
func TestAHaltingNodeSignsNothingAboveItsHaltHeight(t *testing.T) {
	const halt format.Height = 10
	v := NewNetwork(t, 1).Nodes[0]
	v.Configure(func(c *config.Config) { c.HaltHeight = halt })
	Start(v)
	v.Process.Doomed.Store(true)
	WantText(t, v.Process.AwaitExit(t), "exit status 0")
	s := must.Get(signer.Open(nil, v.SignerDir(), nil, nil))
	defer s.Close()
	if last := s.Record().Last(); last.Height != halt {
		t.Errorf("its last signature is a %v", last)
	}
}

// A follower loses its counter's data after all have pruned. Its program cannot import the states beyond its halt height.
func TestANodeHaltsBesideAnApplicationThatCanNeitherImportNorReplay(t *testing.T) {
	n := NewNetworkOf(t, []genesis.Application{{Name: "counter"}}, 1, 0)
	OutliveRetention(n)
	follower := n.Nodes[1]
	u := &upgrade{Network: n, sums: map[format.Height]uint64{}}
	for _, v := range n.Nodes {
		v.ServeCounter(Self(t))
	}
	Start(n.Nodes...)
	AwaitReady(n.Nodes...)
	u.add(7)
	AwaitPrunedPast(n, n.Highest()+n.Genesis.Window)
	follower.Process.Stop()
	halt := n.Highest() + 1
	Await(t, "later heights", func() bool { return n.Highest() > halt+2 })

	follower.ServeCounter("env", "LAZY_SAVER=yes", "LAZY_SAVER_FAILS_IMPORTS=yes", Self(t))
	follower.Configure(func(c *config.Config) { c.HaltHeight = halt })
	Start(follower)
	follower.Process.Doomed.Store(true)
	logged := func(text string) bool { return strings.Contains(ReadFile(t, follower.Home.Path("node.log")), text) }
	Await(t, "the failed import", func() bool { return logged("failed to import a state beyond halt_height") })
	Await(t, "the halt to end", func() bool { return logged("counter can neither replay to the halt height") })
	WantText(t, follower.Process.AwaitExit(t), "exit status 1")
}

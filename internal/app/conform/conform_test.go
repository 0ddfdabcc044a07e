package conform_test

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/appkit"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/app/conform"
	"tidewater.example/megablock/internal/app/protocol"
	"tidewater.example/megablock/internal/app/ranges"
	"tidewater.example/megablock/internal/base/slowtest"
)

var count = appkit.NewCell[uint64]("count")

// A flaw is one way to break the protocol.
type flaw string

// flaws gives a check that must find each.
var flaws = map[flaw]string{
	"depends on chance":          "determinism",
	"commits without saying so":  "commit",
	"faults on a bad call":       "garbage",
	"reads the newest height":    "reads",
	"loses its disk":             "crash",
	"answers for a dead version": "branches",
	"builds only on a seal":      "overlap",
	"ignores undo":               "undo",
	"ignores rewind":             "rewind",
	"damages proofs":             "proofs",
	"takes any chunk":            "snapshots",
}

type flawed struct {
	protocol.Application
	flaw     flaw
	unsealed *sync.Map // of versions
}

func (f flawed) Execute(ctx context.Context, r protocol.ExecuteRequest) (protocol.ExecuteResponse, error) {
	if r.Items = slices.Clone(r.Items); f.flaw == "ignores rewind" {
		r.Rewind = 0
	}
	for i := range r.Items {
		r.Items[i].Undo = r.Items[i].Undo && f.flaw != "ignores undo"
		if _, err := format.ParseCall(r.Items[i].Legs[0].Call); err != nil && f.flaw == "faults on a bad call" {
			return protocol.ExecuteResponse{}, err
		}
	}
	if _, unsealed := f.unsealed.Load(r.Parent); unsealed && f.flaw == "builds only on a seal" {
		return protocol.ExecuteResponse{}, protocol.ErrUnknownVersion
	}
	response, err := f.Application.Execute(ctx, r)
	if !r.Seal {
		f.unsealed.Store(response.Version, nil)
	}
	return response, err
}

func (f flawed) Seal(ctx context.Context, version protocol.Version) (format.Hash, error) {
	f.unsealed.Delete(version)
	root, err := f.Application.Seal(ctx, version)
	if f.flaw == "answers for a dead version" {
		err = nil
	}
	return root, err
}

func (f flawed) Info(ctx context.Context) (protocol.Info, error) {
	info, err := f.Application.Info(ctx)
	switch f.flaw {
	case "commits without saying so":
		info.Height = 0
	case "loses its disk":
		info.Durable = info.Height
	case "never saves":
		info.Durable = 0
	case "runs a backlog":
		info.Bundles, info.RulesFrom = false, 3
	}
	return info, err
}

func (f flawed) Query(ctx context.Context, q protocol.QueryRequest) (protocol.QueryResponse, error) {
	if info, _ := f.Info(ctx); f.flaw == "reads the newest height" {
		q.Height = min(info.Height, q.Height+1)
	}
	response, err := f.Application.Query(ctx, q)
	if len(response.Reads) > 0 && f.flaw == "damages proofs" {
		response.Reads[0].Proof = response.Reads[0].Proof[1:]
	}
	return response, err
}

func (f flawed) ImportRange(ctx context.Context, want ranges.Want, root format.Hash, data []byte) (bool, error) {
	tooLarge, err := f.Application.ImportRange(ctx, want, root, data)
	if errors.Is(err, protocol.ErrBadChunk) && f.flaw == "takes any chunk" {
		return false, nil
	}
	return tooLarge, err
}

// A chunked application has no ranges, and snapshots of one chunk.
type chunked struct{ flawed }

func (c chunked) Info(ctx context.Context) (protocol.Info, error) {
	info, err := c.flawed.Info(ctx)
	info.Snapshots, info.Ranges = true, false
	return info, err
}

func (c chunked) Export(ctx context.Context, height format.Height, _, _ int) (protocol.Chunk, error) {
	reply, err := c.ExportRange(ctx, ranges.Want{Height: height})
	return protocol.Chunk{Data: reply.Data, Count: 1}, err
}

func (c chunked) Import(ctx context.Context, height format.Height, root format.Hash, chunk []byte) (protocol.ImportProgress, error) {
	missing := protocol.ImportProgress{Missing: []int{0}}
	if _, err := c.HeldRanges(ctx); err != nil || chunk == nil {
		return missing, err
	}
	if _, err := c.ImportRange(ctx, ranges.Want{Height: height}, root, chunk); err != nil {
		if errors.Is(err, protocol.ErrBadChunk) && c.flaw == "takes any chunk of a snapshot" {
			err = nil
		}
		return missing, err
	}
	return protocol.ImportProgress{Done: true}, c.CommitRanges(ctx, height, root)
}

// findings checks a counter that is written on the kit, but for a flaw.
func findings(t *testing.T, flaw flaw, purse ...format.Coin) map[string]conform.Finding {
	counter := appkit.App{Name: "counter", Run: appkit.Methods{"add": appkit.Method(func(leg *appkit.Leg, n uint64) error {
		switch flaw {
		case "depends on chance":
			n += uint64(rand.Uint32())
		case "must be paid":
			if _, err := leg.Take("USD", appkit.Exactly(n)); err != nil {
				return err
			}
		}
		count.Set(leg, count.Get(leg)+n)
		return nil
	})}.Run}
	g := &genesis.Genesis{Time: time.UnixMilli(1), Applications: []genesis.Application{{Name: "counter"}}}
	dir, found := t.TempDir(), map[string]conform.Finding{}
	conform.Run(t.Context(), conform.Subject{
		Time: 1, Key: format.EncodeCall("count"), Purse: format.Purse{Coins: purse},
		Calls: [][]byte{format.EncodeCall("add", format.Uint(1)), format.EncodeCall("subtract")},
		Start: func(_ context.Context, name string) (protocol.Application, func(), error) {
			options := appkit.Options{Genesis: g, Dir: filepath.Join(dir, name)}
			if flaw == "loses its disk" || flaw == "never saves" {
				options.Dir = ""
			}
			host, err := appkit.Open(counter, options)
			var app protocol.Application = flawed{host, flaw, new(sync.Map)}
			if flaw == "has no ranges" || flaw == "takes any chunk of a snapshot" {
				app = chunked{app.(flawed)}
			}
			return app, sync.OnceFunc(func() { host.Close() }), err
		},
	}, func(f conform.Finding) { found[f.Check] = f })
	return found
}

func TestTheKitPasses(t *testing.T) {
	for _, f := range findings(t, "") {
		if f.Verdict != conform.Passed {
			t.Error(f)
		}
	}
}

func TestAnApplicationThatMustBePaidPassesWithAPurse(t *testing.T) {
	const why = "rejected as purse (the purse holds 0 USD, not 1); rejected as unknown_method"
	if f := findings(t, "must be paid")["determinism"]; f.Verdict != conform.Failed || !strings.Contains(f.Detail, why) {
		t.Errorf("without a purse: %v", f)
	}
	for _, f := range findings(t, "must be paid", format.Coin{Asset: "USD", Amount: 5}) {
		if f.Verdict != conform.Passed {
			t.Error(f)
		}
	}
}

// A node would wait for ever at its halt height.
func TestAnApplicationThatNeverSavesIsFound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if f := findings(t, "never saves")["crash"]; f.Verdict != conform.Failed || !strings.Contains(f.Detail, "is not durable") {
			t.Error(f)
		}
	})
}

// It says that it cannot undo work, and yet runs the heights before its rules, which other copies have run by the earlier ones.
func TestAnApplicationThatRunsItsEarlierProgramsBacklogIsFound(t *testing.T) {
	if f := findings(t, "runs a backlog")["rules"]; f.Verdict != conform.Failed {
		t.Error(f)
	}
}

func TestAnApplicationWithoutRangesThatTakesAnyChunkIsFound(t *testing.T) {
	slowtest.SkipIfShort(t)
	if f := findings(t, "has no ranges")["snapshots"]; f.Verdict != conform.Passed {
		t.Errorf("without the flaw: %v", f)
	}
	if f := findings(t, "takes any chunk of a snapshot")["snapshots"]; f.Verdict != conform.Failed || !strings.Contains(f.Detail, "Import of garbage") {
		t.Error(f)
	}
}

func TestEachFlawIsFound(t *testing.T) {
	slowtest.SkipIfShort(t)
	for flaw, check := range flaws {
		t.Run(string(flaw), func(t *testing.T) {
			t.Parallel()
			if f := findings(t, flaw)[check]; f.Verdict != conform.Failed {
				t.Error(f)
			}
		})
	}
}

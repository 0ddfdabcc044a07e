package sqlindex

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/base/must"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

var quiet = slog.New(slog.DiscardHandler)

// certificateOf returns that of a height which comes as many days after the epoch.
func certificateOf(height format.Height) *client.Certificate {
	day := 24 * time.Hour.Milliseconds()
	return &client.Certificate{Manifest: &format.Manifest{Height: height, Time: int64(height) * day}, HeaderTime: int64(height+1) * day}
}

// A deskChain has one call of the application desk at each height. It is no further than its follower.
type deskChain struct {
	balanceChain
	height format.Height
	// before, unless nil, may fail in place of a megablock.
	before func(format.Height) error
	// voidAbove, unless zero, gives the heights above it other times and roots.
	voidAbove format.Height
	// renamedAt, unless zero, is the start of a charter in whose schema the argument is net, and not gross.
	renamedAt format.Height
	noSchema  bool
}

func (c *deskChain) Roots(_ context.Context, o client.ReadOptions) (*client.Certificate, error) {
	certificate := certificateOf(o.Height)
	if c.voidAbove != 0 && o.Height > c.voidAbove {
		certificate.Manifest.Root = format.Hash{1}
		certificate.HeaderTime++
		certificate.Manifest.Time += int64(min(o.Height-c.voidAbove-1, 1))
	}
	return certificate, nil
}

func (c *deskChain) Megablocks(ctx context.Context, _ bool, o client.ReadOptions) iter.Seq2[*client.Megablock, error] {
	return func(yield func(*client.Megablock, error) bool) {
		for ; ; o.Height++ {
			if c.height = o.Height; c.before != nil {
				if err := c.before(o.Height); err != nil {
					yield(nil, err)
					return
				}
			}
			singles := [][]client.Settled{{settled("", client.Leg("desk", "book", format.Text("-500")))}}
			if !yield(&client.Megablock{Height: o.Height, Certificate: must.Get(c.Roots(ctx, o)), Singles: singles}, nil) {
				return
			}
		}
	}
}

func (c *deskChain) schemaAt(height format.Height) []byte {
	name := "gross"
	if c.renamedAt != 0 && height >= c.renamedAt {
		name = "net"
	}
	return fmt.Appendf(nil, `{"methods":[{"name":"book","arguments":[{"name":%q,"type":"integer"}]}]}`, name)
}

func (c *deskChain) charterFrom(height format.Height) *genesis.Charter {
	charter := (&genesis.Genesis{Applications: []genesis.Application{{Name: "desk"}}}).Charter()
	charter.Start, charter.Applications[0].Schema = height, format.Sum(c.schemaAt(height))
	return charter
}

func (c *deskChain) Terms(context.Context, client.ReadOptions) (*client.Terms, error) {
	return &client.Terms{Certificate: certificateOf(c.height), InForce: c.charterFrom(c.height + 1)}, nil
}

func (c *deskChain) Charters() []*genesis.Charter {
	if c.renamedAt != 0 && c.height+genesis.Notice >= c.renamedAt {
		return []*genesis.Charter{c.charterFrom(1), c.charterFrom(c.renamedAt)}
	}
	return []*genesis.Charter{c.charterFrom(1)}
}

func (c *deskChain) Schema(_ context.Context, _ string, o client.ReadOptions) (*client.Schema, error) {
	if c.noSchema {
		refusal := &client.Error{Code: apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE}
		if o.Setback != nil {
			o.Setback(client.Setback{Err: refusal})
		}
		return nil, fmt.Errorf("%w: %w", client.ErrGaveUp, refusal)
	}
	encoded := c.schemaAt(c.height + 1)
	return &client.Schema{Schema: must.Get(schema.Parse(encoded)), JSON: encoded, Certificate: certificateOf(c.height)}, nil
}

// inFakeTime gives a test a new index, and a function that follows a chain up to a height for at most an hour.
func inFakeTime(t *testing.T, test func(t *testing.T, d *Database, follow func(Chain, format.Height) error)) {
	synctest.Test(t, func(t *testing.T) {
		d := create(t, filepath.Join(t.TempDir(), "index.db"))
		test(t, d, func(chain Chain, until format.Height) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			return d.Follow(ctx, chain, until, quiet)
		})
	})
}

func wantCell(t *testing.T, d *Database, query, want string) {
	t.Helper()
	var got string
	if err := d.db.QueryRowContext(t.Context(), query).Scan(&got); err != nil || got != want {
		t.Errorf("%s: got %q, %v; want %q", query, got, err, want)
	}
}

func TestAnIndexWithVoidHeightsGoesNoFurther(t *testing.T) {
	inFakeTime(t, func(t *testing.T, d *Database, follow func(Chain, format.Height) error) {
		chain := new(deskChain)
		chain.before = func(height format.Height) error {
			if height == 10 {
				chain.voidAbove = 5
			}
			return nil
		}
		for _, until := range []format.Height{20, 20, 7} { // while it runs, at its next start, and before the chain is as long again
			if err := follow(chain, until); !errors.Is(err, errVoid) {
				t.Errorf("up to height %d: %v", until, err)
			}
		}
		wantCell(t, d, "SELECT height FROM progress", "9")
		if _, err := d.Statement(t.Context(), chain, new(genesis.Genesis), payee, Period{}); !errors.Is(err, errVoid) {
			t.Errorf("a statement gives %v", err)
		}
	})
}

func TestARunningIndexerFollowsTheChartersSchema(t *testing.T) {
	inFakeTime(t, func(t *testing.T, d *Database, follow func(Chain, format.Height) error) {
		must.Do(follow(&deskChain{renamedAt: 100}, 101))
		wantCell(t, d, "SELECT min(height) FROM legs WHERE arguments ->> 'net' IS NOT NULL", "100")
	})
}

func TestANegativeIntegerIsANumberInSQL(t *testing.T) {
	inFakeTime(t, func(t *testing.T, d *Database, follow func(Chain, format.Height) error) {
		must.Do(follow(new(deskChain), 1))
		wantCell(t, d, "SELECT count(*) FROM legs WHERE arguments ->> 'gross' < 0", "1")
	})
}

func TestASchemaThatNoNodeHasDoesNotStopTheIndex(t *testing.T) {
	inFakeTime(t, func(t *testing.T, d *Database, follow func(Chain, format.Height) error) {
		chain := new(deskChain)
		chain.before = func(height format.Height) error {
			time.Sleep(schemaRetry)
			chain.noSchema = height < 3
			return nil
		}
		must.Do(follow(chain, 3))
		wantCell(t, d, "SELECT group_concat(arguments, ' ') FROM legs", `{"0":"-500"} {"0":"-500"} {"gross":-500}`)
	})
}

func TestAnIndexerEndsAsPrunedOnlyIfEveryNodeSaysSo(t *testing.T) {
	inFakeTime(t, func(t *testing.T, _ *Database, follow func(Chain, format.Height) error) {
		pruned, back := &client.Error{Code: apiv1.ErrorCode_ERROR_CODE_PRUNED}, time.Now().Add(time.Minute)
		chain := &deskChain{before: func(format.Height) error {
			if time.Now().Before(back) {
				return pruned
			}
			return nil
		}}
		if err := follow(chain, 3); !errors.Is(err, pruned) {
			t.Errorf("if all have pruned: %v", err)
		}
		pruned.Unheard = 1
		if err := follow(chain, 3); err != nil {
			t.Errorf("if an archive is away for a minute: %v", err)
		}
	})
}

func TestAnIndexerTellsAFailoverFromAnotherIndexer(t *testing.T) {
	for _, rival := range []bool{false, true} {
		inFakeTime(t, func(t *testing.T, d *Database, follow func(Chain, format.Height) error) {
			chain := new(deskChain)
			chain.before = func(height format.Height) error {
				if height != 4 {
					return nil
				}
				time.Sleep(time.Second) // until height 3 is written
				if chain.before = nil; rival {
					return d.write(t.Context(), batchOf(4))
				}
				for _, table := range tables {
					must.Get(d.db.Exec("DELETE FROM " + table.name + " WHERE height = 3"))
				}
				_, err := d.db.Exec("UPDATE progress SET height = 2")
				return err
			}
			if err := follow(chain, 6); rival && !errors.Is(err, errOvertaken) {
				t.Errorf("beside another indexer: %v", err)
			} else if !rival {
				wantCell(t, d, "SELECT count(*) FROM legs", "6")
			}
		})
	}
}

// A sluggish database freezes in its first write, and then takes two minutes for each.
type sluggish struct {
	sqlite
	thawed bool
}

func (s *sluggish) insert(ctx context.Context, conn *sql.Conn, tx *sql.Tx, t table, rows [][]any) error {
	var answer <-chan time.Time
	if s.thawed {
		answer = time.After(40 * time.Second) // for each of three tables
	}
	s.thawed = true
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-answer:
		return s.sqlite.insert(ctx, conn, tx, t, rows)
	}
}

func TestAnIndexerLeavesAFrozenWriteAndAwaitsASlowOne(t *testing.T) {
	inFakeTime(t, func(t *testing.T, d *Database, follow func(Chain, format.Height) error) {
		d.dialect = new(sluggish)
		if err := follow(new(deskChain), 1); err != nil {
			t.Error(err)
		}
	})
}

func TestAnIndexerGoesOnAfterItsPredecessorsLateCommit(t *testing.T) {
	inFakeTime(t, func(t *testing.T, d *Database, follow func(Chain, format.Height) error) {
		chain := new(deskChain)
		chain.before = func(format.Height) error {
			chain.before = nil
			return follow(new(deskChain), 2)
		}
		if err := follow(chain, 6); err != nil {
			t.Error(err)
		}
		wantCell(t, d, "SELECT count(*) FROM legs", "6")
	})
}

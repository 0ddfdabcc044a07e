package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/megablock/internal/sqlindex"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/internal/base/wait"
	"tidewater.example/megablock/internal/node/config"
)

// A databaseFlag names an index.
type databaseFlag string

func (f *databaseFlag) register(cmd *cobra.Command) {
	cmd.Flags().StringVar((*string)(f), "database", "",
		"a `file` of SQLite, or a postgres:// URL; or set MEGABLOCK_DATABASE (default index.db in the home)")
}

func (f databaseFlag) open(s *session, create bool) (*sqlindex.Database, error) {
	place := cmp.Or(string(f), os.Getenv("MEGABLOCK_DATABASE"), s.home.Path("index.db"))
	return sqlindex.Open(place, s.genesis.Hash(), create)
}

type indexView struct {
	First format.Height `json:"first_height"`
	Last  format.Height `json:"height"`
}

func (v indexView) writeText(w io.Writer) {
	fmt.Fprintf(w, "indexed\theights %d to %d\n", v.First, v.Last)
}

type indexFlags struct {
	dialFlags
	database databaseFlag
	first    uint64
	once     bool
	accounts []string
}

func (c *cli) indexCommand() *cobra.Command {
	var f indexFlags
	cmd := &cobra.Command{
		Use:   "index",
		Short: "Follow the chain, verify it, and write it to SQLite or PostgreSQL",
		Long: "It writes transactions, legs, movements and events, and after a crash goes on exactly where it was.\n" +
			"Give PostgreSQL's password in PGPASSWORD or ~/.pgpass, since other users can read a command's arguments.",
		Example: `  megablock index --once
  megablock index --database postgres://books@db.example/tidewater --node archive.example:26657`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return c.index(cmd.Context(), f) },
	}
	f.register(cmd)
	f.database.register(cmd)
	cmd.Flags().Lookup("timeout").Usage = "how long to wait for the nodes and the database at the start"
	cmd.Flags().Uint64Var(&f.first, "first-height", 0, "begin a new index at this `height`, and not at 1")
	cmd.Flags().StringSliceVar(&f.accounts, "account", nil, "begin a new index with only the histories of these `accounts`, as a member that is no auditor must")
	// Off by default, so the index stays current. Turn it on in a job that runs now and then. See journal/decisions/sql-index.md.
	cmd.Flags().BoolVar(&f.once, "once", false, "exit at the height that the network has now")
	return cmd
}

func (c *cli) index(ctx context.Context, f indexFlags) error {
	s, err := openSession(c.home, f.dialFlags)
	if err != nil {
		return err
	}
	defer s.Close()
	db, err := f.database.open(s, true)
	if err != nil {
		return err
	}
	defer db.Close()
	until, err := beginIndex(ctx, s, db, f)
	if err != nil {
		return err
	}
	if !f.once {
		until = 0
	}
	if err := db.Follow(ctx, s, until, c.logger(config.Default().Log)); err != nil && (f.once || !errors.Is(context.Cause(ctx), context.Canceled)) {
		return err
	}
	progress, err := db.Progress(context.WithoutCancel(ctx))
	if err != nil {
		return err
	}
	c.keepFloor(s)
	return c.show(indexView(progress))
}

// beginIndex sees that the nodes answer and that the database holds their index. It returns their height.
func beginIndex(ctx context.Context, s *session, db *sqlindex.Database, f indexFlags) (format.Height, error) {
	ctx, cancel := context.WithTimeout(ctx, f.timeout)
	defer cancel()
	progress, err := db.AwaitProgress(ctx)
	fresh := errors.Is(err, sqlindex.ErrNoIndex)
	switch {
	case err != nil && !fresh:
		return 0, err
	case !fresh && f.first != 0 && format.Height(f.first) != progress.First:
		return 0, fmt.Errorf("this index began at height %d: leave out --first-height, or name another database", progress.First)
	}
	accounts, err := f.indexedAccounts(ctx, s, db, fresh)
	if err != nil {
		return 0, err
	}
	if err := s.awaitNodes(ctx); err != nil {
		return 0, err
	}
	height, err := s.Sync(ctx)
	if err != nil || !fresh {
		return height, err
	}
	// An index is bound to its first height, so make none that could never be filled.
	first := format.Height(max(f.first, 1))
	if first > height {
		return 0, fmt.Errorf("--first-height: there is no height %d yet: the newest is %d", first, height)
	}
	for {
		err := s.tryIndexing(ctx, first, accounts)
		if err == nil {
			return height, db.Create(ctx, first, accounts...)
		} else if client.IsOutOfScope(err) {
			return 0, fmt.Errorf("%w: name your own accounts with --account", err)
		}
		if refusal, ok := errors.AsType[*client.Error](err); !ok || refusal.Unheard == 0 || !wait.Sleep(ctx, startRetry) {
			return 0, fmt.Errorf("height %d: %w: name an archive with --node, or choose a later --first-height", first, err)
		}
	}
}

// indexedAccounts returns those that --account names, in order. An index that has begun keeps its own.
func (f indexFlags) indexedAccounts(ctx context.Context, s *session, db *sqlindex.Database, fresh bool) (accounts []format.Address, _ error) {
	for _, name := range f.accounts {
		account, err := s.readAccount(name)
		if err != nil {
			return nil, fmt.Errorf("--account: %w", err)
		}
		accounts = append(accounts, account.Address())
	}
	slices.SortFunc(accounts, func(a, b format.Address) int { return bytes.Compare(a[:], b[:]) })
	if accounts = slices.Compact(accounts); fresh || accounts == nil {
		return accounts, nil
	}
	kept, err := db.Accounts(ctx)
	if err == nil && !slices.Equal(kept, accounts) {
		err = errors.New("this index began with other accounts, or with all: leave out --account, or name another database")
	}
	return accounts, err
}

// tryIndexing reads the first height as the indexer will.
func (s *session) tryIndexing(ctx context.Context, first format.Height, accounts []format.Address) error {
	if accounts == nil {
		_, err := s.Megablock(ctx, false, client.ReadOptions{Height: first})
		return err
	}
	for _, err := range s.Watch(ctx, accounts, first, client.ReadOptions{}) {
		return err
	}
	return nil
}

// startRetry is how often an indexer that starts looks for nodes that are down.
const startRetry = 500 * time.Millisecond

// awaitNodes is [session.diagnose], but that it waits until ctx ends for some node to answer.
func (s *session) awaitNodes(ctx context.Context) error {
	err := s.diagnose(ctx)
	if err == nil {
		return nil
	}
	for s.prober.probe(ctx).silence() != nil {
		if !wait.Sleep(ctx, startRetry) {
			return err
		}
	}
	return s.diagnose(ctx)
}

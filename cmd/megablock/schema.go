package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/internal/node/config"
)

func (c *cli) schemaCommand() *cobra.Command {
	return c.asks(&cobra.Command{
		Use:               "schema APPLICATION",
		Short:             "List an application's methods, queries, tables and events",
		Example:           "  megablock schema exchange",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: c.completeLegs,
	}, func(ctx context.Context, s *session, args []string) (view, error) {
		if err := s.checkApplication(ctx, args[0]); err != nil {
			return nil, err
		}
		found, err := s.fetchSchema(ctx, args[0])
		if err != nil {
			return nil, err
		}
		if found == nil {
			return nil, fmt.Errorf("%s publishes no schema: one that is written on appkit does by App.Schema", args[0])
		}
		return schemaView{found.JSON, format.Sum(found.JSON), s.proof(found.Certificate), found.Schema}, nil
	})
}

type schemaView struct {
	JSON     json.RawMessage `json:"schema"`
	Hash     format.Hash     `json:"hash"`
	Verified *proofView      `json:"verified"`

	schema *schema.Schema
}

func (v schemaView) writeText(w io.Writer) {
	write := func(noun string, entries schema.Entries) {
		for _, e := range entries {
			line := e.Name + fieldsText(e.Arguments)
			if e.Untyped {
				line = e.Usage()
			} else if e.Values != nil {
				line += " ->" + fieldsText(e.Values)
			}
			fmt.Fprintf(w, "%s\t%s\n", noun, line)
		}
	}
	write("method", v.schema.Methods)
	write("query", v.schema.Queries)
	write("table", v.schema.Tables)
	write("event", v.schema.Events)
	fmt.Fprintf(w, "hash\t%s\nverified\t%s\n", v.Hash, v.Verified)
}

// fieldsText says after each number what it counts, as in " amount:number(0.000001 of asset)".
func fieldsText(fields schema.Fields) string {
	var b strings.Builder
	for _, f := range fields {
		var unit []string
		if f.Decimals > 0 {
			unit = append(unit, fmt.Sprintf("0.%0*d", f.Decimals, 1))
		}
		if f.UnitOf != "" {
			unit = append(unit, "of", f.UnitOf)
		} else if f.Unit != "" {
			unit = append(unit, f.Unit)
		}
		if b.WriteString(" " + f.String()); unit != nil {
			b.WriteString("(" + strings.Join(unit, " ") + ")")
		}
	}
	return b.String()
}

// schemaFile keeps the last schema that a command fetched, for completion alone.
func schemaFile(home config.Home, application string) string {
	return filepath.Join(string(home), "schemas", application+".json")
}

func (s *session) fetchSchema(ctx context.Context, application string) (*client.Schema, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	found, err := s.Schema(ctx, application, client.ReadOptions{Setback: func(setback client.Setback) {
		if connect.CodeOf(setback.Err) == connect.CodeUnimplemented {
			giveUp(errors.New("a node runs a release that has no schemas"))
		}
	}})
	if found == nil {
		return nil, err
	}
	// A home that cannot be written, or a torn file, only completes less.
	path := schemaFile(s.home, application)
	if kept, _ := os.ReadFile(path); !bytes.Equal(kept, found.JSON) && os.MkdirAll(filepath.Dir(path), 0o755) == nil {
		_ = os.WriteFile(path, found.JSON, 0o644)
	}
	return found, nil
}

// explainFor bounds the wait for what only adds to an answer that is in hand.
const explainFor = 2 * time.Second

// A catalog is the schemas that a command could fetch in time.
type catalog struct {
	schema.Catalog
	labelsView
}

// A labelsView warns of names and units that have no proof.
type labelsView struct {
	Unproven []string `json:"unproven_schemas,omitempty"`
}

func (v labelsView) writeText(w io.Writer) {
	if v.Unproven != nil {
		fmt.Fprintf(w, "schema\tthe names and units of %s are one node's word: no charter in force has them\n", strings.Join(v.Unproven, ", "))
	}
}

// catalog fetches the schemas of some applications at once. Values without one are shown bare.
func (s *session) catalog(ctx context.Context, applications ...string) catalog {
	ctx, cancel := context.WithTimeout(ctx, explainFor)
	defer cancel()
	applications = slices.Compact(slices.Sorted(slices.Values(applications)))
	found := make([]*client.Schema, len(applications))
	var fetching sync.WaitGroup
	for i, application := range applications {
		if !isABCI(s.Network(), application) {
			fetch, _ := s.schemas.LoadOrStore(application, sync.OnceValues(func() (*client.Schema, error) { return s.fetchSchema(ctx, application) }))
			fetching.Go(func() { found[i], _ = fetch.(func() (*client.Schema, error))() })
		}
	}
	fetching.Wait()
	schemas := map[string]*schema.Schema{}
	c := catalog{Catalog: schema.Catalog{Genesis: s.Network(), Of: func(application string) *schema.Schema { return schemas[application] }}}
	for i, application := range applications {
		if found[i] == nil {
			continue
		}
		if schemas[application] = found[i].Schema; found[i].Certificate == nil {
			c.Unproven = append(c.Unproven, application)
		}
	}
	return c
}

// checkKey fails if a key that was not found could never be there.
func (c catalog) checkKey(question format.Leg) error {
	key, err := format.ParseCall(question.Call)
	described := c.Of(question.App)
	if err != nil || described == nil {
		return nil
	}
	if err = described.Tables.Check("table", key); err == nil {
		return nil
	}
	if _, isQuery := described.Queries.Find(key.Method); isQuery {
		return fmt.Errorf("%s: %s is a named query: add --call", question.App, key.Method)
	}
	return fmt.Errorf("%s: %w", question.App, err)
}

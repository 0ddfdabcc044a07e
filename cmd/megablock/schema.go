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

	"tidewater.example/megablock/apps/ledger"
	"tidewater.example/megablock/client"
	"tidewater.example/megablock/cmd/megablock/internal/sqlindex"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
	"tidewater.example/megablock/internal/node/config"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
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

// schemaFile keeps the last schema that a command fetched: for completion, and for when the nodes no longer have the charter's.
func schemaFile(home config.Home, application string) string {
	return filepath.Join(string(home), "schemas", application+".json")
}

func (s *session) fetchSchema(ctx context.Context, application string) (*client.Schema, error) {
	ctx, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	return s.Schema(ctx, application, client.ReadOptions{Setback: func(setback client.Setback) {
		if connect.CodeOf(setback.Err) == connect.CodeUnimplemented {
			giveUp(errors.New("a node runs a release that has no schemas"))
		}
	}})
}

// Schema is [client.Client.Schema], and keeps the answer in the home. If a node lacks the charter's and the home has that, it asks no further. Nor does it if they all omit the application.
func (s *session) Schema(ctx context.Context, application string, o client.ReadOptions) (*client.Schema, error) {
	path := schemaFile(s.home, application)
	kept, _ := os.ReadFile(path) // A file that is missing or torn is not the charter's.
	isKept := func(c *genesis.Charter) bool {
		part := c.Part(application)
		return part >= 0 && c.Tenant(format.Part(part)).Schema == format.Sum(kept)
	}
	asking, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	omitted := sync.OnceValue(func() bool { return s.prober.probe(asking).allOmit(application) })
	var recalled *client.Schema
	hear := o.Setback
	o.Setback = func(setback client.Setback) {
		if hear != nil {
			hear(setback)
		}
		if refusal, ok := errors.AsType[*client.Error](setback.Err); !ok || refusal.Code != apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE {
			return
		}
		if terms, err := s.Terms(ctx, client.ReadOptions{}); err == nil && isKept(terms.InForce) {
			if parsed, err := schema.Parse(kept); err == nil {
				recalled = &client.Schema{Schema: parsed, JSON: kept, Certificate: terms.Certificate}
				stop(nil)
				return
			}
		}
		if omitted() {
			stop(fmt.Errorf("%s does not run on the nodes that this command asks, so they lack its schema: name another", application))
		}
	}
	found, err := s.Client.Schema(asking, application, o)
	if recalled != nil {
		return recalled, nil
	}
	if found != nil && !bytes.Equal(kept, found.JSON) && os.MkdirAll(filepath.Dir(path), 0o755) == nil {
		_ = os.WriteFile(path, found.JSON, 0o644) // A home need not be writable.
	}
	return found, err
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

// A recentSchema is what came of fetching a schema, and the last height for which that will do.
type recentSchema struct {
	sync.Mutex
	found   *client.Schema
	through format.Height
}

// recentSchema returns an application's schema, or nil if it has none or that cannot be fetched in time.
func (s *session) recentSchema(ctx context.Context, application string) *client.Schema {
	if application == "" {
		return nil
	}
	stored, _ := s.schemas.LoadOrStore(application, new(recentSchema))
	r := stored.(*recentSchema)
	r.Lock()
	defer r.Unlock()
	if height := s.Height(); r.through == 0 || height > r.through {
		ctx, cancel := context.WithTimeout(ctx, explainFor)
		defer cancel()
		if r.found, _ = s.fetchSchema(ctx, application); r.found != nil && r.found.Certificate != nil {
			r.through = sqlindex.SchemasHoldThrough(r.found.Certificate.Manifest.Height, s.Charters())
		} else {
			r.through = s.Height() + genesis.Notice
		}
	}
	return r.found
}

// catalog fetches the schemas of some applications at once, and later those of issuers as it needs their decimals. Values without one are shown bare.
func (s *session) catalog(ctx context.Context, applications ...string) catalog {
	applications = slices.Compact(slices.Sorted(slices.Values(applications)))
	found := make([]*client.Schema, len(applications))
	var fetching sync.WaitGroup
	for i, application := range applications {
		fetching.Go(func() { found[i] = s.recentSchema(ctx, application) })
	}
	fetching.Wait()
	unbound := schema.Catalog{Genesis: s.Network(), Of: func(application string) *schema.Schema {
		if i := slices.Index(applications, application); i >= 0 && found[i] != nil {
			return found[i].Schema
		} else if i >= 0 {
			return nil
		}
		if application == ledger.App.Name {
			return &schema.Schema{AssetDecimals: ledger.Decimals}
		}
		if issuer := s.recentSchema(ctx, application); issuer != nil && issuer.Certificate != nil {
			return issuer.Schema
		}
		return nil
	}}
	c := catalog{Catalog: schema.Catalog{Genesis: unbound.Genesis, Of: unbound.Bind}}
	for i, application := range applications {
		if found[i] != nil && found[i].Certificate == nil {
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

package sqlindex

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"tidewater.example/megablock/client"
	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	"tidewater.example/megablock/genesis"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

const (
	// schemaTries take about 10 s if no node has a schema. It is then asked for again after each schemaRetry, more briefly.
	schemaTries, laterSchemaTries = 10, 2
	schemaRetry                   = time.Minute
)

// A schemaBook keeps the schemas that the charter in force names. One that is only a node's word names nothing.
type schemaBook struct {
	chain Chain
	log   *slog.Logger
	// charter has the schemas of the heights up to through.
	charter *genesis.Charter
	through format.Height
	known   map[format.Hash]*schema.Schema
	missed  map[format.Hash]time.Time // when no node had it
}

func newSchemaBook(chain Chain, log *slog.Logger) *schemaBook {
	return &schemaBook{chain: chain, log: log, known: map[format.Hash]*schema.Schema{{}: new(schema.Schema)}, missed: map[format.Hash]time.Time{}}
}

func (s *schemaBook) rowsOf(ctx context.Context, block *client.Megablock) (*batch, error) {
	return s.rowsBy(ctx, block.Height, func(schemaOf schemas) (*batch, error) { return rowsOf(block, schemaOf) })
}

// rowsBy gives a function the schemas of a height. Any failure is fatal, but that to fetch one.
func (s *schemaBook) rowsBy(ctx context.Context, height format.Height, rows func(schemas) (*batch, error)) (*batch, error) {
	var unfetched error
	b, err := rows(func(application string) (described *schema.Schema, _ error) {
		described, unfetched = s.at(ctx, height, application)
		return described, unfetched
	})
	if err != nil && unfetched == nil {
		err = fatal{err}
	}
	return b, err
}

// at returns an application's schema. That is empty if the nodes lack it, as they do once they have dropped its program.
func (s *schemaBook) at(ctx context.Context, height format.Height, application string) (*schema.Schema, error) {
	if height > s.through {
		if err := s.learnCharter(ctx); err != nil {
			return nil, err
		}
	}
	var hash format.Hash
	if part := s.charter.Part(application); part >= 0 {
		hash = s.charter.Tenant(format.Part(part)).Schema
	}
	if described := s.known[hash]; described != nil {
		return described, nil
	}
	tries, lacked := schemaTries, false
	if missed, again := s.missed[hash]; again && time.Since(missed) < schemaRetry {
		return new(schema.Schema), nil
	} else if again {
		tries = laterSchemaTries
	}
	fetched, err := s.chain.Schema(ctx, application, client.ReadOptions{
		Route: client.Route{Retry: client.Retry{Tries: tries}},
		Setback: func(setback client.Setback) {
			lacked = lacked || refusalOf(setback.Err).Code == apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE
		},
	})
	switch {
	case errors.Is(err, client.ErrGaveUp) && (lacked || tries == laterSchemaTries):
		s.log.Warn("no node has the charter's schema, so fields are numbered and not named", "application", application, "height", height, "error", err)
		s.missed[hash] = time.Now()
		return new(schema.Schema), nil
	case err != nil:
		return nil, err
	case fetched == nil || format.Sum(fetched.JSON) != hash:
		s.through = 0
		return nil, errors.New("the charter has just changed")
	}
	s.known[hash] = fetched.Schema
	return fetched.Schema, nil
}

func (s *schemaBook) learnCharter(ctx context.Context) error {
	terms, err := s.chain.Terms(ctx, client.ReadOptions{})
	if err == nil {
		s.charter, s.through = terms.InForce, SchemasHoldThrough(terms.Certificate.Manifest.Height, s.chain.Charters())
	}
	return err
}

// SchemasHoldThrough returns the last height that must have the schemas of the one after a height, given all charters announced by then.
func SchemasHoldThrough(height format.Height, charters []*genesis.Charter) format.Height {
	if len(charters) == 0 {
		return height + genesis.FirstNotice
	}
	for _, c := range charters {
		if c.Start > height+1 {
			return c.Start - 1
		}
	}
	return height + genesis.Notice
}

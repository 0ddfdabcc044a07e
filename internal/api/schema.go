package api

import (
	"bytes"
	"context"
	"sync"
	"time"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// schemaLife is how often an application is asked for its schema at most, however many want it.
const schemaLife = time.Second

// A description is what an application last said of itself.
type description struct {
	encoded []byte
	schema  *schema.Schema // nil if it has none
	err     error          // if it has never answered
}

// A describer keeps one application's description.
type describer struct {
	mu    sync.Mutex
	last  description
	asked time.Time // when the last call ended
}

// describeApplication returns an application's description. One that has stopped answering keeps its last.
func (s *Server) describeApplication(part format.Part) description {
	d := &s.describers[part]
	d.mu.Lock()
	defer d.mu.Unlock()
	if time.Since(d.asked) < schemaLife {
		return d.last
	}
	ctx, cancel := context.WithTimeout(context.Background(), maxApplicationWait/4)
	defer cancel()
	encoded, err := s.executor.Describe(ctx, part)
	switch answered := !d.asked.IsZero() && d.last.err == nil; {
	case answered && (err != nil || bytes.Equal(encoded, d.last.encoded)):
	case err != nil || encoded == nil:
		d.last = description{err: err}
	default:
		d.last.encoded = encoded
		d.last.schema, d.last.err = schema.Parse(encoded)
	}
	d.asked = time.Now()
	return d.last
}

// schemaOf returns the schema of the application with that name, or nil.
func (s *Server) schemaOf(application string) *schema.Schema {
	if part, ok := s.history.Book().Network().Part(application); ok {
		return s.describeApplication(part).schema
	}
	return nil
}

// labelling returns an application's schema, or nil, bound to the decimals of each asset's issuer.
func (s *Server) labelling(part format.Part) *schema.Schema {
	network := s.history.Book().Network()
	return schema.Catalog{Genesis: network, Of: s.schemaOf}.Bind(network.Applications[part].Name)
}

// GetSchema implements the service.
func (s *Server) GetSchema(_ context.Context, request *connect.Request[apiv1.GetSchemaRequest]) (*connect.Response[apiv1.GetSchemaResponse], error) {
	part, err := s.part(request.Msg.GetApplication())
	if err != nil {
		return nil, err
	}
	d := s.describeApplication(part)
	return connect.NewResponse(&apiv1.GetSchemaResponse{Height: uint64(s.height()), Schema: string(d.encoded)}), s.applicationError(d.err)
}

func describeFields(record schema.Record) (fields []*apiv1.Field) {
	for _, f := range record {
		fields = append(fields, &apiv1.Field{Name: f.Name, Value: f.Value, Text: f.Text})
	}
	return fields
}

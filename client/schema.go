package client

import (
	"context"
	"fmt"

	"connectrpc.com/connect"

	"tidewater.example/megablock/format"
	"tidewater.example/megablock/format/schema"
	apiv1 "tidewater.example/megablock/proto/megablock/api/v1"
)

// A Schema is what an application publishes of its methods, queries, tables and events.
type Schema struct {
	*schema.Schema
	JSON []byte
	// Certificate is set if and only if the schema is verified: its hash is in the charter
	// of that height. If the charter names no schema, this is one node's word.
	Certificate *Certificate
}

// Schema returns an application's schema, or nil if it publishes none. It ignores [ReadOptions.Height].
func (c *Client) Schema(ctx context.Context, application string, o ReadOptions) (*Schema, error) {
	part, err := c.FindPart(ctx, application, o)
	if err != nil {
		return nil, err
	}
	terms, err := c.Terms(ctx, o)
	if err != nil {
		return nil, err
	}
	chartered := terms.InForce.Tenant(part).Schema
	return ask(ctx, c, o, func(ctx context.Context, l *link) (*Schema, error) {
		response, err := l.service.GetSchema(ctx, connect.NewRequest(&apiv1.GetSchemaRequest{Application: application}))
		if err != nil {
			return nil, err
		}
		s := &Schema{JSON: []byte(response.Msg.GetSchema())}
		switch {
		case format.Sum(s.JSON) == chartered:
			s.Certificate = terms.Certificate
		case chartered != format.Hash{}:
			// The node only passes on what its copy of the application says, and may be honest.
			return nil, &Error{
				Code: apiv1.ErrorCode_ERROR_CODE_APPLICATION_UNAVAILABLE, Retry: apiv1.Retry_RETRY_ELSEWHERE,
				Message: fmt.Sprintf("this node's %s has the schema %s, and the charter %s", application, format.Sum(s.JSON), chartered),
			}
		case len(s.JSON) == 0:
			return nil, nil
		}
		if s.Schema, err = schema.Parse(s.JSON); err != nil {
			return nil, unverifiable("%w", err)
		}
		return s, nil
	})
}

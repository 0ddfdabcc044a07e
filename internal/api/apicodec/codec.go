// Package apicodec decodes the API's messages within a bound on memory, on a
// node and in a client alike. It weighs each one first, with [protoweight].
package apicodec

import (
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"tidewater.example/megablock/internal/base/protoweight"
)

type binaryCodec struct {
	slack  int
	strict bool // refuses unknown fields
}

func (binaryCodec) Name() string { return "proto" }

func (binaryCodec) Marshal(m any) ([]byte, error) { return proto.Marshal(m.(proto.Message)) }

func (binaryCodec) MarshalAppend(b []byte, m any) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(b, m.(proto.Message))
}

func (c binaryCodec) Unmarshal(b []byte, m any) error {
	message := m.(proto.Message)
	limit := protoweight.Limit{Slack: c.slack, Strict: c.strict}
	if err := limit.Check(b, message.ProtoReflect().Descriptor()); err != nil {
		return err
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(b, message)
}

type jsonCodec struct {
	name  string
	slack int
}

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) MarshalAppend(b []byte, m any) ([]byte, error) {
	return protojson.MarshalOptions{}.MarshalAppend(b, m.(proto.Message))
}

func (c jsonCodec) Unmarshal(b []byte, m any) error {
	if err := (protoweight.Limit{Slack: c.slack}).CheckJSON(b); err != nil {
		return err
	}
	return protojson.Unmarshal(b, m.(proto.Message))
}
